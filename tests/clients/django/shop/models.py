from django.conf import settings
from django.db import models


class Event(models.Model):
    title = models.CharField(max_length=200, unique=True)
    starts = models.DateTimeField(db_index=True)
    details = models.JSONField(default=dict)


class Ticket(models.Model):
    event = models.ForeignKey(Event, models.CASCADE, related_name="tickets")
    seat = models.PositiveIntegerField()
    price = models.DecimalField(max_digits=10, decimal_places=2)
    fan = models.ForeignKey(settings.AUTH_USER_MODEL, models.SET_NULL, null=True)

    class Meta:
        constraints = [models.UniqueConstraint(fields=["event", "seat"], name="one_ticket_a_seat")]
        indexes = [models.Index(fields=["event", "-price"], condition=models.Q(fan=None), name="unsold")]
