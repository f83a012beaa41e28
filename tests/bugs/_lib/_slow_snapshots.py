"""A routine that takes a snapshot for each of its statements, while the sequencer keeps stalling for under 250 ms."""
from rig import *

STATEMENTS = 25
PAUSE_SECONDS = 0.03


def expect_two_seconds(quick_statements):
    """The stalls begin once the routine has run so many other statements. None of them goes to storage."""
    with cluster(gateways=1) as c:
        Session(c.url).must("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'")
        reader, sequencers = Session(c.url), c.pids("sequencer")
        step = "PERFORM FROM links WHERE k = no_key;"
        reader.must("CREATE TABLE links (k int PRIMARY KEY)", f"""CREATE FUNCTION follow() RETURNS int LANGUAGE plpgsql AS $$ DECLARE no_key int; BEGIN
                    FOR n IN 1..{quick_statements} LOOP {step} END LOOP; PERFORM pg_sleep(1);
                    FOR n IN 1..{STATEMENTS} LOOP PERFORM pg_sleep({PAUSE_SECONDS}); {step} END LOOP; RETURN 1; END $$""")
        assert reader("SELECT follow()") == 1
        began = time.monotonic()
        read = meanwhile(lambda: (reader("SELECT follow()"), time.monotonic() - began))
        time.sleep(0.9)
        while not read.done():
            send(signal.SIGSTOP, *sequencers)
            time.sleep(0.18)
            send(signal.SIGCONT, *sequencers)
            time.sleep(0.02)
        answer, took = read.result()
        waited = took - 1 - STATEMENTS * PAUSE_SECONDS
        print(f"{answer!r} after {took:.2f} s")
        expect(answer, 1, "40001")
        if waited > 2.5:
            raise Bug(f"a query that read no row waited for {waited:.1f} s")
