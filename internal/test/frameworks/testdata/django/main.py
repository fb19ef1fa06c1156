import datetime
import io
import os
import subprocess
import sys
from decimal import Decimal
from unittest import TestCase

import django

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
for revision in "12":
    os.environ["REVISION"] = revision
    for arguments in (["makemigrations", "shop"], ["migrate"]):
        subprocess.run([sys.executable, "-m", "django", *arguments, "--verbosity=0"], check=True)
django.setup()

from django.contrib.auth.models import User
from django.contrib.postgres.aggregates import ArrayAgg, JSONBAgg
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Count, Exists, F, OuterRef, StdDev, Sum, Window
from django.db.models.functions import JSONObject, Now, Rank, TruncMonth
from django.test import Client
from shop.models import Customer, Order, Tag

test = TestCase()


def run_command(*arguments):
    output = io.StringIO()
    call_command(*arguments, stdout=output)
    return output.getvalue()


run_command("makemigrations", "--check")
test.assertIn("No migrations to apply", run_command("migrate"))
inspected = run_command("inspectdb", "shop_customer", "shop_order")
for text in ["max_length=40", "db_comment='Full name'", "'Buyers'", "GenericIPAddressField", "TimeField", "max_digits=14", "ForeignKey(ShopCustomer"]:
    test.assertIn(text, inspected)
constraints = connection.introspection.get_constraints(connection.cursor(), "shop_order")
test.assertEqual(constraints["order_total"]["orders"], ["ASC", "DESC"])

joao = Customer.objects.create(name="João", email="j@example.com", address="2001:db8::1", call_time=datetime.time(9, 30), profile={"tier": {"level": 2}}, labels=["a"])
emile, is_created = Customer.objects.get_or_create(email="e@example.com", defaults={"name": "Émile"})
test.assertTrue(is_created)
orders = Order.objects.bulk_create(Order(customer=joao, total=total, delay=datetime.timedelta(hours=total), is_open=total == 1) for total in (1, 3))
orders[0].tags.add(Tag.objects.create(slug="gift"))
for lookup in [
    {"name__iexact": "JOÃO"}, {"name__startswith": "Jo"}, {"address": "2001:db8::1"}, {"address__contains": "db8"}, {"call_time__hour": 9},
    {"call_time__lt": datetime.time(10)}, {"profile__tier__level__gt": 1}, {"profile__has_key": "tier"}, {"labels__contains": ["a"]}, {"order__tags__slug": "gift"},
]:
    test.assertEqual(Customer.objects.get(created_at__lte=Now(), **lookup).call_time, datetime.time(9, 30))
test.assertEqual(
    Order.objects.aggregate(sum=Sum("total"), deviation=StdDev("total"), list=JSONBAgg("quantity"), array=ArrayAgg("total", order_by="-total")),
    {"sum": 4, "deviation": 1, "list": [1, 1], "array": [3, 1]},
)
test.assertEqual(Customer.objects.get(~Exists(Order.objects.filter(customer=OuterRef("pk")))), emile)
test.assertEqual([row["count"] for row in Customer.objects.filter(pk=joao.pk).values(month=TruncMonth("created_at")).annotate(count=Count("*"))], [1])
test.assertEqual([order.rank for order in Order.objects.annotate(rank=Window(Rank(), order_by="total")).order_by("total")], [1, 2])
test.assertEqual(Customer.objects.values_list(JSONObject(name="name"), flat=True).get(pk=emile.pk), {"name": "Émile"})
test.assertEqual([order.delay.seconds for order in Order.objects.order_by("total").iterator(chunk_size=1)], [3600, 10800])
with transaction.atomic():
    Order.objects.select_for_update(skip_locked=True).get(total=3)
    Order.objects.filter(total=3).update(total=F("total") + Decimal("0.5"))
with test.assertRaises(IntegrityError):
    Customer.objects.create(name="Other", email="J@example.com")
with test.assertRaises(IntegrityError):
    Order.objects.create(customer=joao, total=5, is_open=True)

# Foreign keys are checked at the commit.
with transaction.atomic():
    Order.objects.create(customer_id=100, total=7)
    Customer.objects.create(id=100, name="Late", email="l@example.com")
with test.assertRaises(IntegrityError), transaction.atomic():
    Order.objects.create(customer_id=101, total=7)

client = Client()
User.objects.create_superuser("admin", password="secret")
test.assertTrue(client.login(username="admin", password="secret"))
test.assertIn("Customer object", client.get("/admin/shop/customer/?q=ÉMILE").text)
test.assertEqual(client.post("/admin/shop/customer/100/delete/", {"post": "yes"}).status_code, 302)

run_command("dumpdata", "shop", "--output=dump.json")
run_command("flush", "--no-input")
run_command("loaddata", "dump.json")
test.assertEqual(Order.objects.aggregate(sum=Sum("total")), {"sum": Decimal("4.5")})
test.assertGreater(Customer.objects.create(name="New", email="n@example.com").pk, emile.pk)
run_command("migrate", "shop", "zero")
