// usage: java Work FOLDER URL...
//
// Has Flyway apply a schema, jOOQ generate code from it, Liquibase take a snapshot of it, and Flyway clean it and apply it again.
// Fails on any error or warning of theirs. What they have read of the schema is left in FOLDER, in a form that can be compared.
import java.net.URI;
import java.nio.file.*;
import java.sql.*;
import java.util.*;
import java.util.logging.*;
import liquibase.command.CommandScope;
import org.flywaydb.core.Flyway;
import org.jooq.codegen.GenerationTool;
import org.jooq.meta.jaxb.*;

public class Work {
    static String url, user;
    static final List<String> warnings = new ArrayList<>();

    static void generateCode(Path folder) throws Exception {
        var schema = new Database().withInputSchema("public").withExcludes("flyway_schema_history|gbt.*|.*_dist");
        var generator = new Generator().withDatabase(schema).withTarget(new Target().withDirectory(folder.toString()).withPackageName("shop"));
        GenerationTool.generate(new Configuration().withOnError(OnError.FAIL).withJdbc(new Jdbc().withUrl(url).withUser(user)).withGenerator(generator));
    }

    static void runLiquibase(String command, Path file) throws Exception {
        var output = new java.io.ByteArrayOutputStream();
        new CommandScope(command).addArgumentValue("url", url).addArgumentValue("username", user).setOutput(output).execute();
        // These lines name the server, or the moment.
        Files.write(file, output.toString().lines().filter(line -> !line.matches("Database (snapshot for|version).*")).map(line -> line.replaceAll(" (author|id)=\"[^\"]*\"", "")).toList());
    }

    static long countObjects() throws SQLException {
        String query = """
            SELECT (SELECT count(*) FROM pg_class WHERE relnamespace = 'public'::regnamespace)
                 + (SELECT count(*) FROM pg_proc WHERE proname IN ('stamp', 'fee', 'orders_of', 'refund'))
                 + (SELECT count(*) FROM pg_type WHERE typname IN ('order_state', 'address', 'amount'))""";
        try (var connection = DriverManager.getConnection(url, user, ""); var rows = connection.createStatement().executeQuery(query)) {
            rows.next();
            return rows.getLong(1);
        }
    }

    static void noteWarnings() {
        Logger.getLogger("").getHandlers()[0].setLevel(Level.WARNING);
        Logger.getLogger("").addHandler(new StreamHandler() {
            @Override
            public void publish(LogRecord record) {
                if (record.getLevel().intValue() >= Level.WARNING.intValue()) warnings.add(record.getMessage());
            }
        });
    }

    public static void main(String[] arguments) throws Exception {
        System.setProperty("liquibase.analytics.enabled", "false");
        noteWarnings();
        var folder = Files.createDirectories(Path.of(arguments[0]));
        var server = new URI(arguments[1]);
        url = "jdbc:postgresql://" + server.getHost() + ":" + server.getPort() + server.getPath();
        user = server.getUserInfo();

        var flyway = Flyway.configure().dataSource(url, user, "").locations("filesystem:schema_tools").cleanDisabled(false).load();
        flyway.migrate();
        generateCode(folder);
        runLiquibase("snapshot", folder.resolve("snapshot.txt"));
        runLiquibase("generateChangelog", folder.resolve("changelog.xml"));
        flyway.clean();
        if (countObjects() != 0) throw new AssertionError("objects have outlasted Flyway's clean");
        try (var connection = DriverManager.getConnection(url, user, "")) {
            // Flyway leaves extensions alone.
            connection.createStatement().execute("DROP EXTENSION IF EXISTS btree_gist");
        }
        flyway.migrate();
        if (!warnings.isEmpty()) throw new AssertionError(warnings);
    }
}
