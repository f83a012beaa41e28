"""usage: work.py URL...

Migrates django-oscar into an empty database. Eight shoppers then search its catalogue, fill baskets and place orders.
Fails on any error, and unless the stock that is allocated is what the orders hold.
"""
import sys
from collections import Counter
from decimal import Decimal
from urllib.parse import urlsplit

import django
import oscar
import oscar.defaults
from clients import CLIENTS, LoggedErrors, run_clients
from django.conf import settings
from django.core.management import call_command
from django.db import models, transaction
from oscar.core.loading import get_class, get_model

ORDERS, PRODUCTS = 15, 5


def set_up(url):
    address = urlsplit(url)
    database = dict(ENGINE="django.db.backends.postgresql", HOST=address.hostname, PORT=address.port, USER=address.username, NAME=address.path[1:])
    settings.configure(
        **{name: value for name, value in vars(oscar.defaults).items() if name.isupper()},
        DATABASES=dict(default=database), INSTALLED_APPS=[*oscar.INSTALLED_APPS, "sorl.thumbnail"], SITE_ID=1, SECRET_KEY="none",
        HAYSTACK_CONNECTIONS=dict(default=dict(ENGINE="haystack.backends.simple_backend.SimpleEngine")))
    django.setup()


def client(await_start, number, url):
    set_up(url)
    errors, shipping = LoggedErrors(), get_class("shipping.methods", "Free")()
    user = get_model("auth", "User").objects.create(username=f"shopper{number}")
    await_start()
    for turn in range(ORDERS):
        with transaction.atomic():
            basket = get_model("basket", "Basket").objects.create(owner=user)
            basket.strategy = get_class("partner.strategy", "Default")()
            basket.add_product(get_model("catalogue", "Product").objects.browsable().get(title__icontains=f"SHIRT {turn % PRODUCTS}"), 2)
            charge = shipping.calculate(basket)
            total = get_class("checkout.calculators", "OrderTotalCalculator")().calculate(basket, charge)
            get_class("order.utils", "OrderCreator")().place_order(basket, total, shipping, charge, user=user)
            basket.submit()
    return Counter(orders=ORDERS) + errors.seen


def main(urls):
    set_up(urls[0])
    call_command("migrate", verbosity=0, skip_checks=True)
    kind, stock = get_model("catalogue", "ProductClass").objects.create(name="Shirts"), get_model("partner", "StockRecord").objects
    partner = get_model("partner", "Partner").objects.create(name="Printer")
    category = get_class("catalogue.categories", "create_from_breadcrumbs")("Clothes > Shirts")
    for number in range(PRODUCTS):
        product = get_model("catalogue", "Product").objects.create(title=f"Shirt {number}", product_class=kind)
        product.categories.add(category)
        stock.create(product=product, partner=partner, partner_sku=str(number), price=Decimal(20), num_in_stock=1000)
    outcomes, seconds = run_clients(client, urls)
    print(f"django-oscar: {outcomes['orders'] / seconds:.0f} orders a second, {dict(outcomes)}")
    assert outcomes == Counter(orders=CLIENTS * ORDERS), "there were errors"
    for rows, column in [(stock, "num_allocated"), (get_model("order", "Line").objects, "quantity")]:
        total = rows.aggregate(total=models.Sum(column))["total"]
        assert total == 2 * CLIENTS * ORDERS, f"the total of {column} is {total}"


if __name__ == "__main__":
    main(sys.argv[1:])
