import os
from unittest import TestCase

import django
from django.conf import settings

local = {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"], "DISABLE_SERVER_SIDE_CURSORS": True}
settings.configure(
    INSTALLED_APPS=["rides"],
    DATABASES={"default": local, "us": {**local, "HOST": os.environ["US_HOST"], "PORT": os.environ["US_PORT"]}},
)
django.setup()

from django.core.management import call_command
from django.db import IntegrityError, ProgrammingError, connection, connections, transaction
from rides.models import Rider

test = TestCase()
call_command("makemigrations", "rides")
call_command("migrate")
call_command("makemigrations", "--check")

rider = Rider.objects.create(home="eu", id=1, name="João canary-name", email="canary-1@example.com")
others = Rider.objects.bulk_create([Rider(home="eu", id=n, name=f"canary-name-{n}", email=f"canary-{n}@example.com") for n in (2, 3)])
with test.assertRaises(IntegrityError):
    Rider.objects.create(home="eu", id=4, email=rider.email)
local_riders = Rider.objects.filter(home="eu")
test.assertEqual(rider, local_riders.get(name__istartswith="JOÃO"))
test.assertEqual((rider, False), Rider.objects.get_or_create(home="eu", email=rider.email, defaults={"id": 4}))
Rider.objects.update_or_create(home="eu", id=1, defaults={"name": "canary-name-1"})
for other in others:
    other.name += "-changed"
Rider.objects.bulk_update(others, ["name"])
with transaction.atomic():
    rider.refresh_from_db()
    rider.full_clean()
    rider.balance += 5
    rider.save()
test.assertEqual(["canary-name-1", "canary-name-2-changed", "canary-name-3-changed"], [r.name for r in local_riders.order_by("email").iterator()])

token = connection.cursor().execute("SHOW domicile.session_token").fetchone()
connections["us"].cursor().execute("SET domicile.session_token = %s", token)
foreign = Rider.objects.using("us").get(pk=rider.pk)
test.assertRegex(foreign.name, "^ref:eu:")
foreign.balance += 1
foreign.save()
foreign.name = "Other name"
with test.assertRaises(ProgrammingError):
    foreign.save()

token = connections["us"].cursor().execute("SHOW domicile.session_token").fetchone()
connection.cursor().execute("SET domicile.session_token = %s", token)
test.assertEqual(("canary-name-1", 6), local_riders.values_list("name", "balance").get(id=1))
connection.cursor().execute("CALL domicile.erase('riders', %s, %s)", rider.pk)
test.assertEqual((None, None, 6), local_riders.values_list("name", "email", "balance").get(id=1))
