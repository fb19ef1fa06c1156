import os
import uuid

from django.contrib.postgres.fields import ArrayField
from django.db import models
from django.db.models.functions import Lower, Now

IS_REVISED = os.environ.get("REVISION") == "2"


class Customer(models.Model):
    name = models.CharField(max_length=40 if IS_REVISED else 80, db_index=True, db_comment="Full name")
    email = models.EmailField(unique=True)
    address = models.GenericIPAddressField(null=True)
    call_time = models.TimeField(null=True)
    profile = models.JSONField(default=dict)
    labels = ArrayField(models.CharField(max_length=20), default=list)
    created_at = models.DateTimeField(db_default=Now())

    class Meta:
        db_table_comment = "Buyers"
        constraints = [models.UniqueConstraint(Lower("email"), name="customer_lower_email")]


class Tag(models.Model):
    slug = models.SlugField(unique=True)


class Order(models.Model):
    id = models.UUIDField(primary_key=True, default=uuid.uuid4)
    customer = models.ForeignKey(Customer, models.CASCADE)
    tags = models.ManyToManyField(Tag)
    total = models.DecimalField(max_digits=14 if IS_REVISED else 12, decimal_places=2)
    quantity = models.PositiveIntegerField(default=1)
    delay = models.DurationField(null=True)
    is_open = models.BooleanField(default=False)
    if IS_REVISED:
        referrer = models.ForeignKey(Customer, models.SET_NULL, null=True, related_name="+")
        note = models.TextField(default="")

    class Meta:
        constraints = [models.UniqueConstraint(fields=["customer"], condition=models.Q(is_open=True), name="one_open_order")]
        indexes = [models.Index(fields=["customer", "-total"], name="order_total")]
