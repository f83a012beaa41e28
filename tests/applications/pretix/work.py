"""usage: work.py [--fault COMMAND] URL...

Migrates pretix into an empty database. Then eight buyers, spread over the URLs, go through its shop's own pages until the
event is sold out, and each order is paid through its API. Fails on any error, oversold ticket or missing invoice.

With --fault, the command is run once a third of the tickets are paid for. A page may then fail, and its visitor loads it again.
All tickets must still be sold, and every paid order must have its invoice.
"""
import argparse
import logging
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter
from contextlib import redirect_stdout
from datetime import timedelta
from io import StringIO

from clients import LoggedErrors, run_clients
from psycopg2.extensions import parse_dsn

TICKETS = int(os.environ.get("TICKETS", 200))
SHOP = "/pennant/final/"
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


def buy_one(ticket, token, tries):
    """Returns what became of one visitor."""
    from django.test import Client

    browser = Client(raise_request_exception=False, headers={"host": "localhost"})

    def ask(request):
        for _ in range(tries):
            if (page := request()).status_code < 500:
                break
        return page

    def visit(path, **form):
        page = ask(lambda: browser.post(SHOP + path, form, follow=True) if form else browser.get(SHOP + path, follow=True))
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
    order, cashier = f"/api/v1/organizers/pennant/events/final/orders/{path.split('/')[4]}/", {"authorization": f"Token {token}"}
    paid = ask(lambda: browser.post(order + "mark_paid/", headers=cashier))
    # A request that failed may have got as far as the payment.
    is_paid = paid.status_code == 200 or tries > 1 and browser.get(order, headers=cashier).json()["status"] == "p"
    assert is_paid, f"the payment gave HTTP {paid.status_code}"
    return "paid"


def buyer(await_start, _number, url, ticket, token, tries):
    start_pretix(url)
    errors, outcomes = LoggedErrors(), Counter()
    await_start()
    while not outcomes["sold out"]:
        outcomes[buy_one(ticket, token, tries)] += 1
    return outcomes + errors.seen


def cause_fault(command):
    from django_scopes import scopes_disabled
    from pretix.base.models import Order

    with scopes_disabled():
        while (paid := Order.objects.filter(status=Order.STATUS_PAID).count()) < TICKETS / 3:
            time.sleep(0.2)
    subprocess.run(["bash", "-c", command], check=True)
    print(f"pretix: the fault came after {paid} paid orders", flush=True)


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


def main(urls, fault):
    start_pretix(urls[0])
    from django.core.management import call_command

    began = time.monotonic()
    with redirect_stdout(StringIO()):
        call_command("migrate")
    print(f"pretix: migrated in {time.monotonic() - began:.0f} s", flush=True)

    shop = open_shop()
    if fault:
        threading.Thread(target=cause_fault, args=[fault], daemon=True).start()
    outcomes, seconds = run_clients(buyer, urls, *shop, TRIES if fault else 1)
    print(f"pretix: {outcomes['paid'] / seconds:.2f} paid orders a second, {dict(outcomes)}")
    assert fault or set(outcomes) == {"paid", "sold out"}, "there were errors"
    audit(outcomes["paid"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--fault")
    parser.add_argument("urls", nargs="+")
    with tempfile.TemporaryDirectory() as directory:
        os.environ["PRETIX_PRETIX_DATADIR"] = directory
        main(**vars(parser.parse_args()))
