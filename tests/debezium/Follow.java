import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.net.URI;
import java.util.Properties;

/** Prints each of Debezium's events as a line: its topic, a tab, and its JSON. usage: Follow URL OFFSETS_FILE */
public class Follow {
    public static void main(String[] arguments) {
        URI url = URI.create(arguments[0]);
        Properties settings = new Properties();
        settings.put("name", "follow");
        settings.put("connector.class", "io.debezium.connector.postgresql.PostgresConnector");
        settings.put("plugin.name", "pgoutput");
        settings.put("database.hostname", url.getHost());
        settings.put("database.port", Integer.toString(url.getPort()));
        settings.put("database.user", url.getUserInfo());
        settings.put("database.dbname", url.getPath().substring(1));
        settings.put("topic.prefix", "shop");
        settings.put("provide.transaction.metadata", "true");
        settings.put("tombstones.on.delete", "false");
        settings.put("offset.storage", "org.apache.kafka.connect.storage.FileOffsetBackingStore");
        settings.put("offset.storage.file.filename", arguments[1]);
        settings.put("offset.flush.interval.ms", "500");
        settings.put("converter.schemas.enable", "false");
        DebeziumEngine.create(Json.class)
                .using(settings)
                .notifying((ChangeEvent<String, String> event) -> System.out.println(event.destination() + "\t" + event.value()))
                .using((succeeded, message, error) -> {
                    System.err.println(message);
                    System.exit(succeeded ? 0 : 1);
                })
                .build()
                .run();
    }
}
