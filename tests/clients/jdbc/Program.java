import java.math.BigDecimal;
import java.net.URI;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

/** JDBC: batches, generated keys, fetching in pieces, savepoints and metadata. */
public class Program {
    public static void main(String[] arguments) throws Exception {
        URI url = new URI(System.getenv("DATABASE_URL"));
        String address = "jdbc:postgresql://%s:%d%s?currentSchema=jdbc".formatted(url.getHost(), url.getPort(), url.getPath());
        try (Connection db = DriverManager.getConnection(address, url.getUserInfo(), "")) {
            db.createStatement().execute("""
                DROP SCHEMA IF EXISTS jdbc CASCADE; CREATE SCHEMA jdbc;
                CREATE TABLE fans (id uuid PRIMARY KEY, name varchar(40) NOT NULL UNIQUE);
                CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                    fan uuid REFERENCES fans ON DELETE CASCADE, total numeric(8, 2), placed timestamptz, seats int[])""");
            db.setAutoCommit(false);
            db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
            sell(db);
            describe(db.getMetaData());
            expect(db.isValid(60), true);
        }
    }

    static void sell(Connection db) throws SQLException {
        UUID fan = UUID.randomUUID();
        OffsetDateTime placed = OffsetDateTime.parse("2030-06-01T19:30:00.5Z");
        PreparedStatement register = db.prepareStatement("INSERT INTO fans VALUES (?, 'Ada')");
        register.setObject(1, fan);
        register.execute();
        Savepoint registered = db.setSavepoint();
        try {
            register.execute();
            throw new AssertionError("registered twice");
        } catch (SQLException clash) {
            expect(clash.getSQLState(), "23505");
            db.rollback(registered);
        }

        PreparedStatement order = db.prepareStatement(
            "INSERT INTO orders (fan, total, placed, seats) VALUES (?, ?, ?, ?)", Statement.RETURN_GENERATED_KEYS);
        for (int seat = 0; seat < 300; seat++) {
            order.setObject(1, fan);
            order.setBigDecimal(2, new BigDecimal("19.9"));
            order.setObject(3, placed);
            order.setArray(4, db.createArrayOf("int4", new Integer[] {seat}));
            order.addBatch();
        }
        order.executeBatch();
        expect(new HashSet<>(column(order.getGeneratedKeys(), "id")).size(), 300);
        db.commit();

        // After five runs the driver prepares the statement on the server and asks for binary.
        PreparedStatement read = db.prepareStatement("SELECT total, placed, seats FROM orders WHERE fan = ? ORDER BY seats");
        read.setObject(1, fan);
        read.setFetchSize(64);
        for (int run = 0; run < 7; run++) {
            ResultSet rows = read.executeQuery();
            for (int seat = 0; seat < 300; seat++) {
                expect(rows.next(), true);
                expect(rows.getBigDecimal(1), new BigDecimal("19.90"));
                expect(rows.getObject(2, OffsetDateTime.class), placed);
                expect(((Integer[]) rows.getArray(3).getArray())[0], seat);
            }
            expect(rows.next(), false);
            expect(rows.getMetaData().getTableName(1), "orders");
        }
    }

    static void describe(DatabaseMetaData catalog) throws SQLException {
        expect(column(catalog.getTables(null, "jdbc", "%", new String[] {"TABLE"}), "TABLE_NAME"), List.of("fans", "orders"));
        expect(column(catalog.getColumns(null, "jdbc", "fans", "%"), "TYPE_NAME"), List.of("uuid", "varchar"));
        expect(column(catalog.getPrimaryKeys(null, "jdbc", "orders"), "COLUMN_NAME"), List.of("id"));
        expect(column(catalog.getImportedKeys(null, "jdbc", "orders"), "PKTABLE_NAME"), List.of("fans"));
        expect(column(catalog.getIndexInfo(null, "jdbc", "fans", true, true), "COLUMN_NAME"), List.of("name", "id"));
    }

    static List<String> column(ResultSet rows, String name) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) values.add(rows.getString(name));
        return values;
    }

    static void expect(Object got, Object wanted) {
        if (!got.equals(wanted)) throw new AssertionError("got " + got + ", wanted " + wanted);
    }
}
