"""SQLAlchemy and Alembic: create, alter by what reflection finds to differ, and query."""

import enum
import os
from decimal import Decimal

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata, produce_migrations
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy.dialects import postgresql
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship, selectinload


class Tier(enum.Enum):
    stalls = 1
    circle = 2


class Base(DeclarativeBase):
    pass


class Event(Base):
    __tablename__ = "events"
    id: Mapped[int] = mapped_column(primary_key=True)
    title: Mapped[str] = mapped_column(sa.String(80), unique=True, comment="As on the poster")
    tags: Mapped[list[str]] = mapped_column(postgresql.ARRAY(sa.Text), server_default="{}")
    tickets: Mapped[list["Ticket"]] = relationship(order_by="Ticket.seat", passive_deletes="all")


class Ticket(Base):
    __tablename__ = "tickets"
    __table_args__ = (sa.CheckConstraint("price > 0", name="paid"), sa.Index("by_seat", "event_id", "seat", unique=True))
    id: Mapped[int] = mapped_column(sa.BigInteger, sa.Identity(), primary_key=True)
    event_id: Mapped[int] = mapped_column(sa.ForeignKey("events.id", ondelete="CASCADE"))
    seat: Mapped[int]
    tier: Mapped[Tier]
    price: Mapped[Decimal] = mapped_column(sa.Numeric(8, 2))


url = sa.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql+psycopg")
with sa.create_engine(url).begin() as db:
    db.execute(sa.text("DROP SCHEMA IF EXISTS alchemy CASCADE; CREATE SCHEMA alchemy"))
engine = sa.create_engine(url, connect_args={"options": "-c search_path=alchemy"})

with engine.begin() as db:
    db.execute(sa.text("CREATE TABLE events (id serial PRIMARY KEY, title varchar(20), poster bytea)"))
    db.execute(sa.text("INSERT INTO events (title) VALUES ('Opening')"))
with engine.begin() as db:
    context = MigrationContext.configure(db)
    for step in produce_migrations(context, Base.metadata).upgrade_ops.ops:
        for operation in getattr(step, "ops", [step]):
            Operations(context).invoke(operation)
with engine.connect() as db:
    assert compare_metadata(MigrationContext.configure(db), Base.metadata) == []

catalog = sa.inspect(engine)
assert sorted(catalog.get_table_names()) == ["events", "tickets"]
assert [enum_["labels"] for enum_ in catalog.get_enums()] == [["stalls", "circle"]]
assert [key["options"] for key in catalog.get_foreign_keys("tickets")] == [{"ondelete": "CASCADE"}]
assert [check["name"] for check in catalog.get_check_constraints("tickets")] == ["paid"]

with Session(engine) as session, session.begin():
    tickets = [Ticket(seat=seat, tier=Tier(1 + seat % 2), price=20 + seat % 2) for seat in range(1200)]
    session.add(Event(title="Final", tags=["sport"], tickets=tickets))
with Session(engine) as session, session.begin():
    final = session.scalars(sa.select(Event).where(Event.tags.contains(["sport"])).options(selectinload(Event.tickets))).one()
    assert [ticket.seat for ticket in final.tickets] == list(range(1200))
    upsert = postgresql.insert(Ticket).values(event_id=final.id, seat=0, tier=Tier.stalls, price=5)
    session.execute(upsert.on_conflict_do_update(index_elements=["event_id", "seat"], set_={"price": Ticket.price + upsert.excluded.price}))
    takings = sa.select(Ticket.tier, sa.func.sum(Ticket.price)).join(Event).group_by(Ticket.tier).order_by(Ticket.tier)
    assert session.execute(takings).all() == [(Tier.stalls, 12005), (Tier.circle, 12600)]
    session.delete(final)
    assert session.scalar(sa.select(sa.func.count()).select_from(Ticket)) == 0
Base.metadata.drop_all(engine)
