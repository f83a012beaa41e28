import java.io.*;
import java.sql.*;
import java.util.*;

/** A driver for the fault test, through JDBC. crates/verify/faults/src/recorder/drivers.rs says what it is asked. */
public class Driver {
    static Connection db;
    static PreparedStatement read;

    public static void main(String[] arguments) throws Exception {
        System.out.println("jdbc");
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = input.readLine()) != null; ) {
            String[] words = line.split(" ");
            int[] ids = Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray();
            try {
                System.out.println("ok" + switch (words[0]) {
                    case "prepare" -> prepare();
                    case "read" -> read(ids);
                    default -> bump(ids);
                });
            } catch (SQLException error) {
                System.out.println("error " + error.getSQLState() + " " + error.getMessage().replace('\n', ' '));
                if (db != null) db.abort(Runnable::run);
                db = null;
            }
        }
    }

    /** Opens the transaction, and has the statement parsed and described within it. */
    static String prepare() throws SQLException {
        if (db == null) connect();
        db.setSavepoint();
        read = db.prepareStatement("SELECT total FROM check_tallies WHERE id = ?");
        read.getParameterMetaData();
        return "";
    }

    static String read(int[] ids) throws SQLException {
        StringBuilder totals = new StringBuilder();
        for (int id : ids) {
            read.setInt(1, id);
            for (ResultSet rows = read.executeQuery(); rows.next(); ) totals.append(" ").append(rows.getLong(1));
        }
        read.close();
        db.commit();
        return totals.toString();
    }

    static String bump(int[] ids) throws SQLException {
        try (PreparedStatement bump = db.prepareStatement("UPDATE check_tallies SET total = total + 1 WHERE id = ?")) {
            for (int id : ids) {
                bump.setInt(1, id);
                bump.addBatch();
            }
            bump.executeBatch();
        }
        db.commit();
        return "";
    }

    static void connect() throws SQLException {
        Properties options = new Properties();
        for (String name : List.of("user", "password", "sslmode", "sslrootcert")) {
            String value = System.getenv("PG" + name.toUpperCase(Locale.ROOT));
            if (value != null) options.setProperty(name, value);
        }
        String address = "jdbc:postgresql://%s:%s/%s"
            .formatted(System.getenv("PGHOST"), System.getenv("PGPORT"), System.getenv("PGDATABASE"));
        db = DriverManager.getConnection(address, options);
        db.setAutoCommit(false);
    }
}
