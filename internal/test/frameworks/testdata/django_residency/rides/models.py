from django.db import models


class RegionField(models.TextField):
    def db_type(self, connection):
        return "region"


class PersonalTextField(models.TextField):
    def db_type(self, connection):
        return "personal.text"

    def get_placeholder(self, value, compiler, connection):
        return "%s"  # bulk_create then uses VALUES, instead of a cast to personal.text[]


class Rider(models.Model):
    pk = models.CompositePrimaryKey("home", "id")
    home = RegionField()
    id = models.BigIntegerField()
    name = PersonalTextField(null=True)
    email = PersonalTextField(null=True)
    balance = models.BigIntegerField(default=0)

    class Meta:
        db_table = "riders"
        constraints = [models.UniqueConstraint(fields=["home", "email"], name="unique_email")]
