"""usage: work.py URL...

Migrates pretix into a new database. Then eight buyers, spread over the URLs, go through its shop's own pages until the
event is sold out, and each order is paid through its API. Fails on any error, oversold ticket or missing invoice.
"""
import logging
import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, redirect_stdout
from datetime import timedelta
from io import StringIO

import psycopg2
from psycopg2.extensions import parse_dsn

BUYERS = 8
TICKETS = int(os.environ.get("TICKETS", 200))
DATABASE = "pretix"
SHOP = "/pennant/final/"


def create_database(url):
    with closing(psycopg2.connect(url)) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(f"CREATE DATABASE {DATABASE}")
        cursor.execute(f"ALTER DATABASE {DATABASE} SET ledgerline.read_committed = 'postgresql'")


def start_pretix(url):
    """Configures it as its manual says, but for mail, which goes nowhere."""
    address = parse_dsn(url)
    os.environ.update(
        DJANGO_SETTINGS_MODULE="pretix.settings",
        PRETIX_PRETIX_URL="http://localhost",
        PRETIX_DATABASE_BACKEND="postgresql",
        PRETIX_DATABASE_NAME=DATABASE,
        **{f"PRETIX_DATABASE_{name.upper()}": address.get(name, "") for name in ("user", "password", "host", "port")},
    )
    import django
    from django.conf import settings

    settings.EMAIL_BACKEND = "django.core.mail.backends.dummy.EmailBackend"
    django.setup()
    logging.disable(logging.INFO)


def open_shop():
    """Returns the id of the ticket, and a token for the API."""
    from django.utils.timezone import now
    from django_scopes import scopes_disabled
    from pretix.base.models import Event, Organizer, Team

    with scopes_disabled():
        organizer = Organizer.objects.create(name="Pennant", slug="pennant")
        event = Event.objects.create(
            organizer=organizer, name="The final", slug="final", currency="EUR", live=True,
            date_from=now() + timedelta(days=60), plugins="pretix.plugins.manualpayment",
        )
        event.settings.payment_manual__enabled = True
        event.settings.invoice_generate = "paid"
        event.settings.invoice_address_asked = False
        event.settings.attendee_names_asked = False
        ticket = event.items.create(name="Standing", default_price=23, admission=True)
        event.quotas.create(name="Terrace", size=TICKETS).items.add(ticket)
        team = Team.objects.create(organizer=organizer, all_events=True, all_event_permissions=True)
        return ticket.pk, team.tokens.create(name="Cashier").token


class Errors(logging.Handler):
    """pretix logs many failures and carries on."""

    def __init__(self):
        super().__init__(logging.ERROR)
        self.seen = []

    def emit(self, record):
        self.seen.append(f"{record.getMessage()} {record.exc_info[1]!r}" if record.exc_info else record.getMessage())


def buy_one(ticket, token):
    """Returns what became of one visitor."""
    from django.test import Client

    browser = Client(raise_request_exception=False, headers={"host": "localhost"})

    def visit(path, **form):
        page = browser.post(SHOP + path, form, follow=True) if form else browser.get(SHOP + path, follow=True)
        assert page.status_code == 200, f"{path} gave HTTP {page.status_code}"
        return page

    visit("")
    page = visit("cart/add", **{f"item_{ticket}": 1})
    if b"alert-danger" in page.content:
        assert b"no longer available" in page.content, "the cart failed"
        return "sold out"
    visit("checkout/start")
    visit("checkout/questions/", email="fan@example.org", transmission_type="email")
    visit("checkout/payment/", payment="manual")
    path = visit("checkout/confirm/", confirm="yes").request["PATH_INFO"]
    assert "/order/" in path, f"the checkout ended at {path}"
    order = f"/api/v1/organizers/pennant/events/final/orders/{path.split('/')[4]}/"
    paid = browser.post(order + "mark_paid/", headers={"authorization": f"Token {token}"})
    assert paid.status_code == 200, f"the payment gave HTTP {paid.status_code}"
    return "paid"


def buyer(url, ticket, token, start, results):
    start_pretix(url)
    errors, outcomes = Errors(), Counter()
    logging.getLogger().addHandler(errors)
    start.wait()
    while not outcomes["sold out"] and len(errors.seen) < 10:
        try:
            outcomes[buy_one(ticket, token)] += 1
        except Exception as error:
            errors.seen.append(repr(error))
    results.put(outcomes + Counter(errors.seen))


def audit(paid):
    from django_scopes import scopes_disabled
    from pretix.base.models import Invoice, Order, OrderPosition

    with scopes_disabled():
        sold = OrderPosition.objects.count()
        assert sold == TICKETS == paid, f"{sold} of {TICKETS} tickets were sold, and {paid} paid for"
        assert Order.objects.filter(status=Order.STATUS_PAID).count() == paid, "an order is not marked as paid"
        assert not Order.objects.filter(invoices__isnull=True).exists(), "a paid order has no invoice"
        numbers = sorted(int(number) for number in Invoice.objects.values_list("invoice_no", flat=True))
        assert numbers == list(range(1, paid + 1)), "the invoices are not numbered consecutively"


def main(urls):
    create_database(urls[0])
    start_pretix(urls[0])
    from django.core.management import call_command

    began = time.monotonic()
    with redirect_stdout(StringIO()):
        call_command("migrate")
    print(f"pretix: migrated in {time.monotonic() - began:.0f} s", flush=True)

    processes = multiprocessing.get_context("spawn")
    shop, start, results = open_shop(), processes.Barrier(BUYERS + 1), processes.Queue()
    for number in range(BUYERS):
        processes.Process(target=buyer, args=(urls[number % len(urls)], *shop, start, results), daemon=True).start()
    start.wait(timeout=300)
    began = time.monotonic()
    outcomes = sum((results.get(timeout=1800) for _ in range(BUYERS)), Counter())
    print(f"pretix: {outcomes['paid'] / (time.monotonic() - began):.2f} paid orders a second, {dict(outcomes)}")
    assert set(outcomes) == {"paid", "sold out"}, "there were errors"
    audit(outcomes["paid"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        os.environ["PRETIX_PRETIX_DATADIR"] = directory
        main(sys.argv[1:])
