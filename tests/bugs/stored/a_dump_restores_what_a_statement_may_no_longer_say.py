"""S5: a dump must restore although it has what only earlier releases took from a statement: a subquery without an alias, or the bare name of an extension's function that is not in the search path.

PostgreSQL has no such dumps, so this does not hold there.
"""
from rig import *

with cluster() as s:
    a = Session(s.url)
    a.must("SELECT set_config('search_path', '', false)", "CREATE EXTENSION pgcrypto SCHEMA public")
    expect_all(*((text, a(text), -1) for text in [
        "CREATE TABLE public.fans (name text CHECK (digest(name, 'md5') IS NOT NULL), salt bytea DEFAULT gen_random_bytes(4))",
        "ALTER TABLE public.fans ADD hash bytea GENERATED ALWAYS AS (digest(name, 'md5')) STORED",
        "ALTER TABLE public.fans ALTER salt SET DEFAULT gen_random_bytes(8)",
        "CREATE INDEX ON public.fans (digest(name, 'sha1'))",
        "CREATE VIEW public.sizes AS SELECT length(digest(name, 'md5')) FROM (SELECT name FROM public.fans)",
    ]))
    a.must("INSERT INTO public.fans (name) VALUES ('Ann')")
    expect(a("TABLE public.sizes"), 16)
