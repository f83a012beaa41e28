"""Django: migrates with rows in place, queries, reflects, and migrates back."""

import io
import os
from datetime import datetime, timezone
from decimal import Decimal

import django
import psycopg
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Avg, Count, Exists, F, OuterRef, Q, Sum, Window
from django.db.models.functions import Rank, TruncMonth

with psycopg.connect(os.environ["DATABASE_URL"]) as db:
    db.execute("DROP SCHEMA IF EXISTS django CASCADE; CREATE SCHEMA django")
    database = {key.upper(): getattr(db.info, key) for key in ("host", "port", "user", "password")}
    database |= {"NAME": db.info.dbname, "ENGINE": "django.db.backends.postgresql"}
settings.configure(
    DATABASES={"default": database | {"OPTIONS": {"options": "-c search_path=django"}}},
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django.contrib.sessions", "shop"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    TIME_ZONE="Europe/Oslo",
)
django.setup()

from django.contrib.auth.models import Permission, User  # noqa: E402
from shop.models import Event, Ticket  # noqa: E402

call_command("migrate", "shop", "0001", verbosity=0)
with connection.cursor() as cursor:
    cursor.execute("INSERT INTO shop_event (name, starts) VALUES ('Opening', '2030-05-31 22:30Z') RETURNING id")
    cursor.execute("INSERT INTO shop_ticket (event_id, seat, price) VALUES (%s, 0, 100)", cursor.fetchone())
call_command("migrate", verbosity=0)
call_command("makemigrations", check=True, verbosity=0)

ada = User.objects.create(username="ada")
ada.user_permissions.add(Permission.objects.get(codename="view_ticket"))
assert User.objects.get(username__iexact="ADA").has_perm("shop.view_ticket")

opening = Event.objects.get(title__startswith="Open")
final, created = Event.objects.update_or_create(
    title="Final", defaults={"starts": datetime(2030, 7, 14, tzinfo=timezone.utc), "details": {"gates": ["A"], "age": 18}}
)
assert created and Event.objects.get(details__age__gte=18, details__gates__contains=["A"]) == final
Ticket.objects.bulk_create(Ticket(event=final, seat=seat, price=10 + seat % 3) for seat in range(1500))

with transaction.atomic():
    ticket = final.tickets.select_for_update(skip_locked=True).filter(fan=None).order_by("-price", "seat").first()
    assert Ticket.objects.filter(pk=ticket.pk).update(fan=ada, price=F("price") * Decimal("1.1")) == 1
    try:
        with transaction.atomic():
            Ticket.objects.create(event=final, seat=ticket.seat, price=1)
        raise AssertionError("sold a seat twice")
    except IntegrityError:
        pass

totals = Event.objects.annotate(
    month=TruncMonth("starts"), sold=Count("tickets", filter=Q(tickets__fan__isnull=False)), worth=Sum("tickets__price")
)
assert [(it.month.month, it.sold, it.worth) for it in totals.order_by("starts")] == [(6, 0, 100), (7, 1, Decimal("16501.20"))]
assert Event.objects.get(Exists(Ticket.objects.filter(event=OuterRef("pk"), fan=ada))) == final
assert final.tickets.annotate(rank=Window(Rank(), order_by="-price")).get(rank=1).seat == 2
assert opening.tickets.aggregate(mean=Avg("price")) == {"mean": 100}
assert sum(1 for _ in Ticket.objects.iterator(chunk_size=400)) == 1501

reflected = io.StringIO()
call_command("inspectdb", "shop_ticket", stdout=reflected)
for line in "models.ForeignKey('ShopEvent'", "models.DecimalField(max_digits=10, decimal_places=2)", "(('event', 'seat'),)":
    assert line in reflected.getvalue(), reflected.getvalue()

assert final.delete()[0] == 1501
call_command("migrate", "shop", "0001", verbosity=0)
call_command("migrate", "shop", "zero", verbosity=0)
assert not any(name.startswith("shop") for name in connection.introspection.table_names())

# What the test runner does first and last.
original = connection.settings_dict["NAME"]
connection.settings_dict["OPTIONS"] = {}
connection.creation.create_test_db(verbosity=0, autoclobber=True)
assert User.objects.count() == 0 and Permission.objects.exists()
connection.creation.destroy_test_db(original, verbosity=0)
