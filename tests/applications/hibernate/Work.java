// usage: java Work URL...
//
// Has Hibernate create and then validate a schema in an empty database. Eight clients, spread over the URLs, then sell
// tickets with "find, then lock", count visits optimistically, upsert, and update a hierarchy in bulk. Fails on any
// error but a stale version, and if the totals are wrong afterwards.
import jakarta.persistence.*;
import java.net.URI;
import java.util.*;
import java.util.concurrent.*;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

public class Work {
    static final int CLIENTS = 8, SALES = 25;

    @Entity(name = "Concert")
    public static class Concert {
        @Id long id = 1;
        int sold;
    }

    @Entity(name = "Page")
    public static class Page {
        @Id long id = 1;
        @Version int version;
        int visits;
    }

    @Entity(name = "Fan")
    public static class Fan {
        @Id long id;
        int lastSale;
    }

    @Entity(name = "Ticket")
    @Inheritance(strategy = InheritanceType.JOINED)
    public static class Ticket {
        @Id @GeneratedValue Long id;
        @ManyToOne(optional = false) Concert concert;
        @Column(unique = true) int serial;
        long buyer;
        @ElementCollection Set<String> extras = new HashSet<>(Set.of("programme"));
    }

    @Entity(name = "Seat")
    public static class Seat extends Ticket {
        boolean printed;
    }

    static SessionFactory connect(String url, String schemaAction) {
        var address = URI.create(url);
        return new Configuration()
            .addAnnotatedClasses(Concert.class, Page.class, Fan.class, Ticket.class, Seat.class)
            .setProperty("hibernate.connection.url", "jdbc:postgresql://" + address.getHost() + ":" + address.getPort() + address.getPath())
            .setProperty("hibernate.connection.username", address.getUserInfo())
            .setProperty("hibernate.hbm2ddl.auto", schemaAction)
            .setProperty("hibernate.hbm2ddl.halt_on_error", true)
            .buildSessionFactory();
    }

    static void sell(SessionFactory factory, long buyer) {
        factory.inTransaction(session -> {
            var concert = session.find(Concert.class, 1L);
            session.refresh(concert, LockModeType.PESSIMISTIC_WRITE);
            var seat = new Seat();
            seat.concert = concert;
            seat.serial = ++concert.sold;
            seat.buyer = buyer;
            session.persist(seat);
        });
    }

    static void visit(SessionFactory factory) {
        while (true) {
            try {
                factory.inTransaction(session -> session.find(Page.class, 1L).visits++);
                return;
            } catch (PersistenceException error) {
                if (!(error instanceof OptimisticLockException || error.getCause() instanceof OptimisticLockException)) throw error;
            }
        }
    }

    static void work(SessionFactory factory, long buyer) {
        var fan = new Fan();
        fan.id = buyer;
        for (fan.lastSale = 1; fan.lastSale <= SALES; fan.lastSale++) {
            sell(factory, buyer);
            visit(factory);
            factory.inStatelessTransaction(session -> session.upsert(fan));
            factory.inTransaction(session -> session
                .createMutationQuery("update Seat set printed = true where buyer = :buyer and not printed")
                .setParameter("buyer", buyer).executeUpdate());
        }
    }

    public static void main(String[] urls) throws Exception {
        var log = Logger.getLogger("org.hibernate");
        log.setLevel(Level.SEVERE);
        var first = connect(urls[0], "create-only");
        first.inTransaction(session -> List.of(new Concert(), new Page()).forEach(session::persist));
        var factories = Arrays.stream(urls).map(url -> connect(url, "validate")).toList();
        var clients = new ArrayList<CompletableFuture<Void>>();
        long began = System.nanoTime();
        for (int number = 0; number < CLIENTS; number++) {
            int buyer = number;
            clients.add(CompletableFuture.runAsync(() -> work(factories.get(buyer % urls.length), buyer), task -> new Thread(task).start()));
        }
        clients.forEach(CompletableFuture::join);
        System.out.printf("hibernate: %.0f sales a second%n", CLIENTS * SALES * 1e9 / (System.nanoTime() - began));
        for (var question : List.of("select sold from Concert", "select visits from Page", "select sum(lastSale) from Fan",
                "select count(*) from Seat seat join seat.extras where printed", "select max(serial) from Ticket")) {
            var answer = first.fromTransaction(session -> session.createSelectionQuery(question, Number.class).getSingleResult());
            if (answer.intValue() != CLIENTS * SALES) throw new AssertionError(question + " gave " + answer);
        }
        first.getSchemaManager().dropMappedObjects(false);
    }
}
