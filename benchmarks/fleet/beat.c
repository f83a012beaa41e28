// A bare TCP echo whose links may be held to one packet in a beat. beat.py runs it on many hosts.
//
//   cc -O2 -pthread beat.c -lm -o beat
//   beat answer HOST PORT
//   beat ask PORT ROUND_TRIPS_PER_S ASKER_BEAT_US ANSWERER_BEAT_US SECONDS HOST...
//
// The asker begins chains at random moments, however many are unfinished. A chain is 13 round trips in a row, each
// to a random host. The asker prints two histograms as JSON: of single round trips, and of whole chains.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { CHAIN = 13, BUCKET_US = 50, BUCKETS = 20000, DRAIN_US = 700000, BUFFER_BYTES = 16 << 20 };

typedef struct {
    int64_t chain_began, asked, trips_left, answerer_beat;
    char padding[168];
} Message;

typedef struct {
    int socket;
    int64_t beat, last_sent;
    size_t received, queued;
    char in[1 << 16], out[BUFFER_BYTES];
} Link;

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static Link *link_over(int socket, int64_t beat) {
    Link *link = calloc(1, sizeof *link);
    if (!link || setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int))) err(1, "new link");
    link->socket = socket;
    link->beat = beat;
    return link;
}

static void enqueue(Link *link, Message *message) {
    if (link->queued + sizeof *message > BUFFER_BYTES) errx(1, "a link's queue is full");
    memcpy(link->out + link->queued, message, sizeof *message);
    link->queued += sizeof *message;
}

// Sends on each link that has been quiet for a beat, waits until `until` at most, and hands each message that came
// to `handle`. Returns 0 once a link has closed.
static int exchange(Link **links, int count, int64_t until, void handle(Link *, Message *)) {
    struct pollfd polls[count];
    for (int i = 0; i < count; i++) {
        Link *link = links[i];
        polls[i] = (struct pollfd){link->socket, POLLIN, 0};
        if (!link->queued) continue;
        int64_t due = link->last_sent + link->beat;
        if (due <= now()) {
            link->last_sent = now();
            ssize_t sent = send(link->socket, link->out, link->queued, MSG_DONTWAIT | MSG_NOSIGNAL);
            if (sent < 0 && errno != EAGAIN) return 0;
            if (sent > 0) memmove(link->out, link->out + sent, link->queued -= sent);
            due = link->last_sent + (link->beat ? link->beat : BUCKET_US);
        }
        if (link->queued && due < until) until = due;
    }
    int64_t wait = fmax(0, until - now());
    ppoll(polls, count, &(struct timespec){wait / 1000000, wait % 1000000 * 1000}, NULL);
    for (int i = 0; i < count; i++) {
        if (!polls[i].revents) continue;
        Link *link = links[i];
        ssize_t got = read(link->socket, link->in + link->received, sizeof link->in - link->received);
        if (got <= 0) return 0;
        size_t used = 0;
        for (link->received += got; link->received - used >= sizeof(Message); used += sizeof(Message)) {
            Message message;
            memcpy(&message, link->in + used, sizeof message);
            handle(link, &message);
        }
        memmove(link->in, link->in + used, link->received -= used);
    }
    return 1;
}

static struct addrinfo *resolve(char *host, char *port) {
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    if (getaddrinfo(host, port, &hints, &found)) errx(1, "cannot resolve %s:%s", host, port);
    return found;
}

static void echo(Link *link, Message *message) {
    link->beat = message->answerer_beat;
    enqueue(link, message);
}

static void *serve(void *argument) {
    Link *link = argument;
    while (exchange(&link, 1, now() + 1000000, echo)) {}
    close(link->socket);
    free(link);
    return NULL;
}

static void answer(char *host, char *port) {
    struct addrinfo *address = resolve(host, port);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(listener, address->ai_addr, address->ai_addrlen) || listen(listener, 1024)) err(1, "listen");
    for (pthread_t thread;; pthread_detach(thread))
        if (pthread_create(&thread, NULL, serve, link_over(accept(listener, NULL, NULL), 0))) errx(1, "no thread");
}

static Link **peers;
static int peer_count;
static long trips[BUCKETS], chains[BUCKETS], unfinished;

static void record(long *histogram, int64_t since) { histogram[(int)fmin(BUCKETS - 1, (now() - since) / BUCKET_US)]++; }

static void ask_one(Message *message) {
    message->asked = now();
    enqueue(peers[lrand48() % peer_count], message);
}

static void answered(Link *link, Message *message) {
    (void)link;
    record(trips, message->asked);
    if (--message->trips_left) {
        ask_one(message);
    } else {
        record(chains, message->chain_began);
        unfinished--;
    }
}

static void print(char *name, long *histogram) {
    printf(",\"%s\":[", name);
    for (int i = 0, printed = 0; i < BUCKETS; i++)
        if (histogram[i]) printf("%s[%d,%ld]", printed++ ? "," : "", i * BUCKET_US + BUCKET_US / 2, histogram[i]);
    printf("]");
}

static void ask(char *port, double rate, int64_t beat, int64_t answerer_beat, double seconds, char **hosts, int count) {
    peers = calloc(peer_count = count, sizeof *peers);
    for (int i = 0; i < count; i++) {
        struct addrinfo *address = resolve(hosts[i], port);
        peers[i] = link_over(socket(AF_INET, SOCK_STREAM, 0), beat);
        if (connect(peers[i]->socket, address->ai_addr, address->ai_addrlen)) err(1, "%s", hosts[i]);
    }
    srand48(now() ^ getpid());
    double mean_gap = CHAIN * 1e6 / rate, end = now() + seconds * 1e6, arrival = now() - log(1 - drand48()) * mean_gap;
    while (arrival < end || (unfinished && now() < end + DRAIN_US)) {
        for (; arrival < end && arrival <= now(); arrival -= log(1 - drand48()) * mean_gap, unfinished++)
            ask_one(&(Message){.chain_began = arrival, .trips_left = CHAIN, .answerer_beat = answerer_beat});
        if (!exchange(peers, count, arrival < end ? arrival + 1 : end + DRAIN_US, answered)) errx(1, "a link closed");
    }
    // A chain that did not finish counts as the slowest, so that an overload cannot look quick.
    chains[BUCKETS - 1] += unfinished;
    printf("{\"unfinished\":%ld", unfinished);
    print("trip", trips);
    print("chain", chains);
    puts("}");
}

int main(int argc, char **argv) {
    // The kernel would otherwise let each beat run 50 microseconds over.
    prctl(PR_SET_TIMERSLACK, 1000);
    if (argc == 4 && !strcmp(argv[1], "answer"))
        answer(argv[2], argv[3]);
    else if (argc > 7 && !strcmp(argv[1], "ask") && atof(argv[3]) > 0)
        ask(argv[2], atof(argv[3]), atol(argv[4]), atol(argv[5]), atof(argv[6]), argv + 7, argc - 7);
    else
        errx(2, "usage: see the top of beat.c");
}
