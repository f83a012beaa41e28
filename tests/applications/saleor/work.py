"""usage: work.py URL...

Migrates Saleor into an empty database. Eight clients then add products, and find each again through GraphQL's search.
Fails on any error, and on a search that gives anything but its product.
"""
import os
import sys
from collections import Counter

import django
from clients import CLIENTS, LoggedErrors, run_clients
from django.apps import apps
from django.core.management import call_command
from django.test import Client
from django.utils.module_loading import import_string

PRODUCTS = 10
SEARCH = 'query ($words: String) { products(first: 5, channel: "shop", search: $words) { edges { node { slug } } } }'


def set_up(url):
    os.environ.update(DJANGO_SETTINGS_MODULE="saleor.settings", DATABASE_URL=url, SECRET_KEY="none", ALLOWED_HOSTS="testserver",
                      SEND_USAGE_TELEMETRY="False", OTEL_SDK_DISABLED="true")
    django.setup()


def rows(model):
    return apps.get_model(model).objects


def client(await_start, number, url):
    set_up(url)
    errors, kind, channel = LoggedErrors(), rows("product.ProductType").get(slug="shirts"), rows("channel.Channel").get(slug="shop")
    await_start()
    for turn in range(PRODUCTS):
        slug = f"tour{number}x{turn}"
        product = rows("product.Product").create(name=f"Printed shirts {slug}", slug=slug, product_type=kind)
        product.channel_listings.create(channel=channel, currency="EUR", is_published=True, visible_in_listings=True)
        product.variants.create(sku=slug).channel_listings.create(channel=channel, currency="EUR", price_amount=20)
        import_string("saleor.product.search.update_products_search_vector")([product.pk])
        answer = Client().post("/graphql/", dict(query=SEARCH, variables=dict(words=f"shirts {slug}")), "application/json").json()
        assert answer.get("data") == dict(products=dict(edges=[dict(node=dict(slug=slug))])), answer
    return Counter(searches=PRODUCTS) + errors.seen


def main(urls):
    set_up(urls[0])
    call_command("migrate", verbosity=0)
    rows("channel.Channel").create(name="Shop", slug="shop", currency_code="EUR", default_country="FR", is_active=True)
    rows("product.ProductType").create(name="Shirts", slug="shirts", kind="normal")
    outcomes, seconds = run_clients(client, urls)
    print(f"saleor: {outcomes['searches'] / seconds:.1f} products added and found a second, {dict(outcomes)}")
    assert outcomes == Counter(searches=CLIENTS * PRODUCTS), "there were errors"


if __name__ == "__main__":
    main(sys.argv[1:])
