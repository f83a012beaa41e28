from django.conf import settings
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("shop", "0001_initial"), migrations.swappable_dependency(settings.AUTH_USER_MODEL)]
    operations = [
        migrations.RenameField("Event", "name", "title"),
        migrations.RemoveField("Event", "poster"),
        migrations.AlterField("Event", "id", models.BigAutoField(primary_key=True, auto_created=True, serialize=False, verbose_name="ID")),
        migrations.AlterField("Event", "title", models.CharField(max_length=200, unique=True)),
        migrations.AlterField("Event", "starts", models.DateTimeField(db_index=True)),
        migrations.AddField("Event", "details", models.JSONField(default=dict)),
        migrations.AlterField("Ticket", "id", models.BigAutoField(primary_key=True, auto_created=True, serialize=False, verbose_name="ID")),
        migrations.AlterField("Ticket", "price", models.DecimalField(max_digits=10, decimal_places=2)),
        migrations.AddField("Ticket", "fan", models.ForeignKey(settings.AUTH_USER_MODEL, models.SET_NULL, null=True)),
        migrations.AddConstraint("Ticket", models.UniqueConstraint(fields=["event", "seat"], name="one_ticket_a_seat")),
        migrations.AddIndex("Ticket", models.Index(fields=["event", "-price"], condition=models.Q(fan=None), name="unsold")),
    ]
