/* A Muster client in C, on hiredis: it follows redirects, survives a failover,
 * and applies each write exactly once. README.md explains the rules.
 *
 *     cc session.c -lhiredis -o session
 *     ./session KEY COUNT HOST:PORT...
 */
#include <hiredis/hiredis.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

/* A group remembers an ID for two minutes, and answers a later repeat with TOOLATE. */
enum { PATIENCE_SECONDS = 60, PAUSE_MICROSECONDS = 20000 };
static const struct timeval io_timeout = {.tv_sec = 2};

typedef struct {
	char **seeds; /* addresses of voters, which are asked in turn when the leader is lost */
	int seed_count, next_seed;
	redisContext *conn; /* to the voter that is believed to lead, or NULL */
} client;

static void die(const char *what, const char *why) {
	fprintf(stderr, "%s: %s\n", what, why);
	exit(1);
}

static int is_error(const redisReply *r, const char *first_word) {
	return r->type == REDIS_REPLY_ERROR && strncmp(r->str, first_word, strlen(first_word)) == 0;
}

static void hang_up(client *c) {
	redisFree(c->conn);
	c->conn = NULL;
}

/* dial connects to host:port, where the host may be an IPv6 address. A failure leaves c->conn NULL. */
static void dial(client *c, const char *addr) {
	const char *colon = strrchr(addr, ':');
	if (!colon) die(addr, "an address needs a port");
	int bracket = addr[0] == '[';
	char host[256];
	snprintf(host, sizeof host, "%.*s", (int)(colon - addr) - 2 * bracket, addr + bracket);

	hang_up(c);
	c->conn = redisConnectWithTimeout(host, atoi(colon + 1), io_timeout);
	if (c->conn && (c->conn->err || redisSetTimeout(c->conn, io_timeout) != REDIS_OK)) hang_up(c);
}

static time_t now(void) {
	struct timespec t;
	clock_gettime(CLOCK_BOOTTIME, &t);
	return t.tv_sec;
}

/* call sends a command until the leader of its key's group answers it. The
 * command must be safe to repeat: a read, or a write with an ID. It returns
 * NULL if time runs out, and then a write may or may not have been applied. */
static redisReply *call(client *c, const char *format, ...) {
	for (time_t give_up = now() + PATIENCE_SECONDS, attempt = 0; now() < give_up; attempt++) {
		if (attempt > 1) usleep(PAUSE_MICROSECONDS);
		if (!c->conn) dial(c, c->seeds[c->next_seed++ % c->seed_count]);
		if (!c->conn) continue;

		va_list args;
		va_start(args, format);
		redisReply *r = redisvCommand(c->conn, format, args);
		va_end(args);

		if (!r) { /* the connection was lost, or timed out */
			hang_up(c);
			continue;
		}
		if (is_error(r, "MOVED ")) /* MOVED hash-slot host:port */
			dial(c, strrchr(r->str, ' ') + 1);
		else if (is_error(r, "UNKNOWN ") || is_error(r, "TRYAGAIN ") || is_error(r, "CLUSTERDOWN "))
			hang_up(c);
		else
			return r;
		freeReplyObject(r);
	}
	return NULL;
}

typedef struct {
	char text[40];
} write_id;

/* new_id makes the ID of one write: <unix ms>-<random>. Every attempt at that write carries the same. */
static write_id new_id(void) {
	unsigned long long random;
	if (getrandom(&random, sizeof random, 0) != sizeof random) die("getrandom", "no random bytes");
	struct timespec t;
	clock_gettime(CLOCK_REALTIME, &t);
	write_id id;
	snprintf(id.text, sizeof id.text, "%lld-%016llx", t.tv_sec * 1000LL + t.tv_nsec / 1000000, random);
	return id;
}

typedef struct {
	long long version, fence;
} stamp;

/* written returns the version and fence from a write's reply. A real program
 * would handle FENCED, which means that the session has a new owner. */
static stamp written(redisReply *r) {
	if (!r) die("write", "no leader answered in time, so the outcome is unknown");
	if (r->type != REDIS_REPLY_ARRAY || r->elements != 2)
		die("write", r->type == REDIS_REPLY_ERROR ? r->str : "unexpected reply");
	stamp s = {r->element[0]->integer, r->element[1]->integer};
	freeReplyObject(r);
	return s;
}

int main(int argc, char **argv) {
	if (argc < 4) die("usage", "session KEY COUNT HOST:PORT...");
	signal(SIGPIPE, SIG_IGN); /* or writing to a voter that has died would end this process */
	setvbuf(stdout, NULL, _IOLBF, 0);
	const char *key = argv[1];
	int count = atoi(argv[2]);
	client c = {.seeds = argv + 3, .seed_count = argc - 3};

	write_id id = new_id();
	stamp s = written(call(&c, "SESSION.CREATE %s smf-c 0 TTL 600000 ID %s", key, id.text));

	/* Each update requires the version of the last. Without its ID, an update
	 * whose reply was lost would get CONFLICT when it is sent again. */
	for (int n = 1; n <= count; n++) {
		id = new_id();
		s = written(call(&c, "SESSION.UPDATE %s %lld %d IFOWNER smf-c IFVERSION %lld ID %s",
		                 key, s.fence, n, s.version, id.text));
		printf("wrote %d as version %lld\n", n, s.version);
	}
	hang_up(&c);
	return 0;
}
