"""usage: work.py [--fault COMMAND] URL...

Migrates pretix into an empty database. Then eight buyers, spread over the URLs, go through its shop's own pages until an
event is sold out, and each order is paid through its API. Fails on any error or missing invoice.

There are two events. pretix counts a quota's orders and then its carts, and a checkout between those two queries is in neither.
So as pretix comes it may oversell, on PostgreSQL too, by one ticket for each other buyer. At the second event carts expire so
soon that every checkout locks the quota, and then not one ticket too many may be sold.

With --fault, the event that locks comes first and is the large one, so that a lock which the fault takes away would show.
The command is run once a third of its tickets are paid for. A page may then fail, and its visitor loads it again.
All tickets must still be sold, and every paid order must have its invoice.
"""
import argparse
import logging
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter, namedtuple
from contextlib import redirect_stdout
from datetime import timedelta
from io import StringIO

from clients import CLIENTS, LoggedErrors, run_clients
from psycopg2.extensions import parse_dsn


Sale = namedtuple("Sale", "slug tickets cart_minutes most_oversold")
TICKETS = int(os.environ.get("TICKETS", 200))
SALES = [Sale("final", TICKETS, 30, CLIENTS - 1), Sale("replay", TICKETS // 5, 1, 0)]
SALES_WITH_FAULT = [SALES[1]._replace(tickets=TICKETS), SALES[0]._replace(tickets=TICKETS // 5)]
# How often a visitor asks for a page that fails, if there is a fault.
TRIES = 5


def start_pretix(url):
    """Configures it as its manual says, but for mail, which goes nowhere."""
    address = parse_dsn(url)
    os.environ.update(
        DJANGO_SETTINGS_MODULE="pretix.settings",
        PRETIX_PRETIX_URL="http://localhost",
        PRETIX_DATABASE_BACKEND="postgresql",
        PRETIX_DATABASE_NAME=address["dbname"],
        **{f"PRETIX_DATABASE_{name.upper()}": address.get(name, "") for name in ("user", "password", "host", "port")},
    )
    import django
    from django.conf import settings

    settings.EMAIL_BACKEND = "django.core.mail.backends.dummy.EmailBackend"
    django.setup()
    logging.disable(logging.WARNING)


def open_shop(sale):
    """Returns the id of the ticket, and a token for the API."""
    from django.utils.timezone import now
    from django_scopes import scopes_disabled
    from pretix.base.models import Event, Organizer, Team

    with scopes_disabled():
        organizer = Organizer.objects.get_or_create(name="Pennant", slug="pennant")[0]
        event = Event.objects.create(
            organizer=organizer, name=sale.slug, slug=sale.slug, currency="EUR", live=True,
            date_from=now() + timedelta(days=60), plugins="pretix.plugins.manualpayment",
        )
        event.settings.payment_manual__enabled = True
        event.settings.invoice_generate = "paid"
        event.settings.reservation_time = sale.cart_minutes
        event.settings.invoice_address_asked = False
        event.settings.attendee_names_asked = False
        ticket = event.items.create(name="Standing", default_price=23, admission=True)
        event.quotas.create(name="Terrace", size=sale.tickets).items.add(ticket)
        team = Team.objects.create(organizer=organizer, all_events=True, all_event_permissions=True)
        return ticket.pk, team.tokens.create(name="Cashier").token


def buy_one(sale, ticket, token, tries):
    """Returns what became of one visitor."""
    from django.test import Client

    browser = Client(raise_request_exception=False, headers={"host": "localhost"})

    def ask(request):
        for _ in range(tries):
            if (page := request()).status_code < 500:
                break
        return page

    def visit(path, **form):
        path = f"/pennant/{sale.slug}/{path}"
        page = ask(lambda: browser.post(path, form, follow=True) if form else browser.get(path, follow=True))
        assert page.status_code == 200, f"{path} gave HTTP {page.status_code}"
        return page

    def submit(path, has_succeeded, **form):
        """pretix answers a task that has failed with the form again."""
        for _ in range(tries):
            if has_succeeded(page := visit(path, **form)):
                return page
        raise AssertionError(f"{path} failed, and led to {page.request['PATH_INFO']}")

    def is_sold_out(page):
        return b"alert-danger" in page.content and b"no longer available" in page.content

    visit("")
    page = submit("cart/add", lambda page: is_sold_out(page) or b"alert-danger" not in page.content, **{f"item_{ticket}": 1})
    if is_sold_out(page):
        return "sold out"
    visit("checkout/start")
    visit("checkout/questions/", email="fan@example.org", transmission_type="email")
    visit("checkout/payment/", payment="manual")
    path = submit("checkout/confirm/", lambda page: "/order/" in page.request["PATH_INFO"], confirm="yes").request["PATH_INFO"]
    order, cashier = f"/api/v1/organizers/pennant/events/{sale.slug}/orders/{path.split('/')[4]}/", {"authorization": f"Token {token}"}
    paid = ask(lambda: browser.post(order + "mark_paid/", headers=cashier))
    # A request that failed may have got as far as the payment.
    is_paid = paid.status_code == 200 or tries > 1 and browser.get(order, headers=cashier).json()["status"] == "p"
    assert is_paid, f"the payment gave HTTP {paid.status_code}"
    return "paid"


def buyer(await_start, _number, url, sale, ticket, token, tries):
    start_pretix(url)
    errors, outcomes = LoggedErrors(), Counter()
    await_start()
    while not outcomes["sold out"]:
        outcomes[buy_one(sale, ticket, token, tries)] += 1
    return outcomes + errors.seen


def cause_fault(command):
    from django_scopes import scopes_disabled
    from pretix.base.models import Order

    with scopes_disabled():
        while (paid := Order.objects.filter(status=Order.STATUS_PAID).count()) < TICKETS / 3:
            time.sleep(0.2)
    subprocess.run(["bash", "-c", command], check=True)
    print(f"pretix: the fault came after {paid} paid orders", flush=True)


def audit(sale, paid):
    from django_scopes import scopes_disabled
    from pretix.base.models import Invoice, Order, OrderPosition

    with scopes_disabled():
        orders = Order.objects.filter(event__slug=sale.slug)
        sold = OrderPosition.objects.filter(order__in=orders).count()
        assert 0 <= sold - sale.tickets <= sale.most_oversold, f"{sold} of {sale.tickets} tickets were sold"
        assert orders.filter(status=Order.STATUS_PAID).count() == paid == sold, f"of {sold} tickets, {paid} were paid for"
        assert not orders.filter(invoices__isnull=True).exists(), "a paid order has no invoice"
        numbers = sorted(int(number) for number in Invoice.objects.filter(order__in=orders).values_list("invoice_no", flat=True))
        assert numbers == list(range(1, paid + 1)), "the invoices are not numbered consecutively"


def main(urls, fault):
    start_pretix(urls[0])
    from django.core.management import call_command

    began = time.monotonic()
    with redirect_stdout(StringIO()):
        call_command("migrate")
    print(f"pretix: migrated in {time.monotonic() - began:.0f} s", flush=True)

    if fault:
        threading.Thread(target=cause_fault, args=[fault], daemon=True).start()
    for sale in SALES_WITH_FAULT if fault else SALES:
        outcomes, seconds = run_clients(buyer, urls, sale, *open_shop(sale), TRIES if fault else 1)
        print(f"pretix: {outcomes['paid'] / seconds:.2f} paid orders a second, for {sale.tickets} tickets: {dict(outcomes)}", flush=True)
        assert fault or set(outcomes) == {"paid", "sold out"}, "there were errors"
        audit(sale, outcomes["paid"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--fault")
    parser.add_argument("urls", nargs="+")
    with tempfile.TemporaryDirectory() as directory:
        os.environ["PRETIX_PRETIX_DATADIR"] = directory
        main(**vars(parser.parse_args()))
