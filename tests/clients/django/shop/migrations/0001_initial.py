from django.db import migrations, models


class Migration(migrations.Migration):
    operations = [
        migrations.CreateModel(
            "Event",
            [
                ("id", models.AutoField(primary_key=True)),
                ("name", models.CharField(max_length=50)),
                ("starts", models.DateTimeField()),
                ("poster", models.BinaryField(null=True)),
            ],
        ),
        migrations.CreateModel(
            "Ticket",
            [
                ("id", models.AutoField(primary_key=True)),
                ("event", models.ForeignKey("shop.Event", models.CASCADE, related_name="tickets")),
                ("seat", models.PositiveIntegerField()),
                ("price", models.IntegerField(null=True)),
            ],
        ),
    ]
