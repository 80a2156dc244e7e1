// An SMF's procedures through `muster proxy`, with plain hiredis. README.md says how to run it.

#include <hiredis/hiredis.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static redisContext *store;
static char first[80], heir[80], prefix[80]; // two instances, and what their keys begin with
static const char *name;
static int count;

static void die(const char *why) {
	fprintf(stderr, "%s\n", why);
	exit(1);
}

// call returns a reply that lasts until the next call.
static redisReply *call(const char *format, ...) {
	static redisReply *last;
	va_list args;
	va_start(args, format);
	redisReply *reply = redisvCommand(store, format, args);
	va_end(args);
	freeReplyObject(last);
	if (!reply) die(store->errstr);
	if (reply->type == REDIS_REPLY_ERROR) die(reply->str);
	return last = reply;
}

// establish creates a session that has an address from the pool, and the nth SEID.
static void establish(int n, const char *suffix, const char *owner) {
	redisReply *taken = call("POOL.TAKE ips %s%d%s", prefix, n, suffix);
	if (taken->type == REDIS_REPLY_NIL) die("every address is in use");
	call("SESSION.CREATE %s%d%s %s established ALIAS %s %s ALIAS seid:%s:%d RESERVE",
		prefix, n, suffix, owner, taken->element[1]->str, taken->element[2]->str, name, n);
}

struct session {
	const char *key;
	long long fence;
};

static struct session look_up(int n) {
	redisReply *found = call("SESSION.LOOKUP seid:%s:%d", name, n);
	if (found->type == REDIS_REPLY_NIL) die("no session has that SEID");
	return (struct session){found->element[0]->str, found->element[4]->integer};
}

// consume returns once so many of the sessions have had an event. One may come twice.
static void consume(const char *family, int wanted) {
	char *seen = calloc(count, 1);
	while (wanted > 0) {
		redisReply *page = call("%s.READ - %s", family, heir), *events = page->element[2];
		if (page->element[1]->integer) die("events were dropped: a real function would now list its sessions");
		for (size_t i = 0; i < events->elements; i++) {
			redisReply *event = events->element[i], *description = strcmp(family, "EVENTS") ? event : event->element[4];
			const char *key = description->element[0]->str;
			int n = strncmp(key, prefix, strlen(prefix)) ? -1 : atoi(key + strlen(prefix));
			if (n >= 0 && n < count && !seen[n]) seen[n] = 1, wanted--;
		}
		call("%s.ACK - %s %s", family, heir, page->element[0]->str);
	}
	free(seen);
}

int main(int argc, char **argv) {
	if (argc != 5) die("usage: smf HOST PORT NAME COUNT");
	name = argv[3], count = atoi(argv[4]);
	snprintf(first, sizeof first, "%.60s-a", name);
	snprintf(heir, sizeof heir, "%.60s-b", name);
	snprintf(prefix, sizeof prefix, "pdu:%.60s:", name);
	store = redisConnect(argv[1], atoi(argv[2]));
	if (!store || store->err) die("cannot connect to the proxy");
	if (getenv("PASSWORD")) call("AUTH %s", getenv("PASSWORD"));
	if (getenv("DATABASE")) call("SELECT %s", getenv("DATABASE"));

	call("POOL.CREATE ips 10.45.0.1 10.45.255.254");
	call("EVENTS.SUBSCRIBE - %s PREFIX %s HANDOVER", heir, prefix);
	call("EXPIRED.SUBSCRIBE - %s", heir);

	for (int n = 0; n < count; n++) establish(n, "", first);
	for (int n = 0; n < count; n++) { // a report from the user plane names only the SEID
		struct session s = look_up(n);
		call("SESSION.PATCH %s %lld SPLICE END 0 %s IFOWNER %s", s.key, s.fence, ", modified", first);
	}
	printf("%d sessions are established and modified\n", count);

	call("OWNER.FENCE - %s HEIR %s TTL 600000", first, heir);
	consume("EVENTS", count);
	printf("%s is fenced, and %s has heard of each session\n", first, heir);

	for (int n = 1; n < count; n += 3) { // these leave, and newcomers get their SEIDs
		struct session s = look_up(n);
		call("SESSION.DELETE %s %lld IFOWNER %s", s.key, s.fence, heir);
		establish(n, ":new", heir);
	}
	for (int n = 2; n < count; n += 3) { // these fall silent
		struct session s = look_up(n);
		call("SESSION.TOUCH %s %lld 50 IFOWNER %s", s.key, s.fence, heir);
	}
	consume("EXPIRED", count / 3);
	puts("a third are released, and a third have expired");

	call("EVENTS.UNSUBSCRIBE - %s", heir);
	call("EXPIRED.UNSUBSCRIBE - %s", heir);
	redisFree(store);
}
