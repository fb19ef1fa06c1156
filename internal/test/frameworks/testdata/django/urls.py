from django.contrib import admin
from django.urls import path
from shop.models import Customer, Order

admin.site.register(Customer, search_fields=["name"], date_hierarchy="created_at")
admin.site.register(Order)
urlpatterns = [path("admin/", admin.site.urls)]
