// The guests' traffic for ratio.py. Each end is one process, whose threads enter the guests' namespaces.
//
//   traffic FILE serve NAMESPACE=CLIENTS...
//   traffic FILE KIND SECONDS ADDRESSES NAMESPACE=IP...
//
// Receivers count in the mapped FILE, so asking them needs no packet. A client prints a line when it is warm,
// and then its rate, its failures, and for `rr` the median and the p99. CHECK_BYTES=1 has streams compared.
// With OVER_IPV6=1, each IP stands for its counterpart in dual_stack.py.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { PERIOD = 251, CHUNK = PERIOD * 512, BATCH = 32, CALLERS = 16, SAMPLES = 1 << 20 };
enum { STREAM_PORT = 5001, CALL_PORT, DATAGRAM_PORT };

struct guest {
  in_addr_t target;
  atomic_long dialled;
};

static struct { atomic_long done, padding[15], failed; } *shared;
static char pattern[2 * CHUNK];
static int addresses, checks_bytes, family;
static double round_trips[SAMPLES];
static atomic_long round_trip_count;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

// Threads that start from now on are in that namespace.
static void enter(const char *namespace) {
  char path[256];
  snprintf(path, sizeof path, "/run/netns/%s", namespace);
  if (setns(open(path, O_RDONLY), CLONE_NEWNET)) err(1, "%s", path);
}

static void start(void *(*work)(void *), void *argument) {
  pthread_t thread;
  pthread_create(&thread, 0, work, argument);
  pthread_detach(thread);
}

// Either family's wildcard address is all zeros after the port.
static int bind_to(int s, int port) { return bind(s, (void *)&(struct sockaddr_in6){family, htons(port)}, 28); }

static void *listen_on(int type, int port) {
  long s = socket(family, type, 0);
  if (bind_to(s, port) || (type == SOCK_STREAM && listen(s, 4096))) err(1, "port %d", port);
  return (void *)s;
}

static int dial(int s, struct guest *guest, int port, int offset) {
  uint32_t to = ntohl(guest->target) + offset;
  if (family == AF_INET) return connect(s, (void *)&(struct sockaddr_in){AF_INET, htons(port), {htonl(to)}}, 16);
  struct in6_addr counterpart = {.s6_addr32 = {htonl(0x20010db8), htonl(to >> 16), 0, htonl(to)}};
  return connect(s, (void *)&(struct sockaddr_in6){AF_INET6, htons(port), 0, counterpart}, 28);
}

// The first byte says whether the client will send, receive or ask for echoes.
static int open_stream(struct guest *guest, char wish) {
  int s = socket(family, SOCK_STREAM, 0);
  setsockopt(s, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
  if (dial(s, guest, STREAM_PORT, 0) || write(s, &wish, 1) != 1) err(1, "connect");
  return s;
}

static void pour(int s) {
  for (long at = 0, n; (n = write(s, pattern + at % PERIOD, CHUNK)) > 0;) at += n;
}

static void drain(int s) {
  char bytes[CHUNK];
  for (long at = 0, n; (n = read(s, bytes, CHUNK)) > 0; at += n) {
    shared->done += n;
    if (checks_bytes && memcmp(bytes, pattern + at % PERIOD, n)) shared->failed++;
  }
}

static void *serve_stream(void *socket) {
  int s = (long)socket;
  char wish = 0;
  if (read(s, &wish, 1) == 1 && wish == 's') drain(s);
  if (wish == 'r') pour(s);
  while (wish == 'e' && read(s, &wish, 1) == 1 && write(s, &wish, 1) == 1) {}
  close(s);
  return NULL;
}

static void *accept_streams(void *listener) {
  for (;;) start(serve_stream, (void *)(long)accept((long)listener, 0, 0));
}

static void *answer_calls(void *listener) {
  for (char byte;;) {
    int s = accept((long)listener, 0, 0);
    if (read(s, &byte, 1) == 1) send(s, &byte, 1, 0);
    close(s);
  }
}

static void *exchange_datagrams(int s, int is_sender) {
  char bytes[18] = {0};
  struct iovec part = {bytes, sizeof bytes};
  struct mmsghdr batch[BATCH];
  for (int i = 0; i < BATCH; i++) batch[i].msg_hdr = (struct msghdr){.msg_iov = &part, .msg_iovlen = 1};
  while (is_sender) sendmmsg(s, batch, BATCH, 0);
  setsockopt(s, SOL_SOCKET, SO_RCVBUFFORCE, &(int){4 << 20}, sizeof(int));
  for (;;) {
    int count = recvmmsg(s, batch, BATCH, MSG_WAITFORONE, 0);
    if (count > 0) shared->done += count;
  }
}

static void *count_datagrams(void *socket) { return exchange_datagrams((long)socket, 0); }

static void *send_datagrams(void *guest) {
  int s = socket(family, SOCK_DGRAM, 0);
  dial(s, guest, DATAGRAM_PORT, 0);
  return exchange_datagrams(s, 1);
}

static void *send_stream(void *guest) {
  pour(open_stream(guest, 's'));
  return NULL;
}

static void *receive_stream(void *guest) {
  drain(open_stream(guest, 'r'));
  return NULL;
}

static void *time_round_trips(void *guest) {
  char byte = 'e';
  for (int s = open_stream(guest, byte);; shared->done++) {
    double began = now();
    if (write(s, &byte, 1) != 1 || read(s, &byte, 1) != 1) return NULL;
    round_trips[round_trip_count++ % SAMPLES] = now() - began;
  }
}

static void *make_calls(void *argument) {
  struct guest *guest = argument;
  for (struct timeval patience = {3};;) {
    long n = guest->dialled++;
    char byte = 0;
    int s = socket(family, SOCK_STREAM, 0);
    setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    setsockopt(s, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
    bind_to(s, 1024 + n % 64000);
    int is_whole = !dial(s, guest, CALL_PORT, n % addresses) && write(s, &byte, 1) == 1 && read(s, &byte, 1) == 1 &&
                   !read(s, &byte, 1);
    close(s);
    ++*(is_whole ? &shared->done : &shared->failed);
  }
}

static void start_server(int threads) {
  void *calls = listen_on(SOCK_STREAM, CALL_PORT);
  for (int i = 0; i < threads; i++) start(answer_calls, calls);
  start(count_datagrams, listen_on(SOCK_DGRAM, DATAGRAM_PORT));
  start(accept_streams, listen_on(SOCK_STREAM, STREAM_PORT));
}

static void start_client(const char *kind, struct guest *guest) {
  if (!strcmp(kind, "rr")) start(time_round_trips, guest);
  else if (!strcmp(kind, "pps")) start(send_datagrams, guest);
  else if (!strcmp(kind, "cps")) for (int i = 0; i < CALLERS; i++) start(make_calls, guest);
  else start(*kind == 's' ? send_stream : receive_stream, guest);
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

int main(int argc, char **argv) {
  if (argc < 4) errx(1, "see the head of traffic.c");
  signal(SIGPIPE, SIG_IGN);
  checks_bytes = !!getenv("CHECK_BYTES");
  family = getenv("OVER_IPV6") ? AF_INET6 : AF_INET;
  int file = open(argv[1], O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 4096)) err(1, "%s", argv[1]);
  shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  for (size_t i = 0; i < sizeof pattern; i++) pattern[i] = i % PERIOD;
  if (!strcmp(argv[2], "serve")) {
    for (int i = 3; i < argc; i++) {
      enter(strsep(&argv[i], "="));
      start_server(CALLERS * atoi(argv[i]));
    }
    for (;;) pause();
  }
  addresses = atoi(argv[4]);
  for (int i = 5; i < argc; i++) {
    struct guest *guest = calloc(1, sizeof *guest);
    enter(strsep(&argv[i], "="));
    guest->target = inet_addr(argv[i]);
    start_client(argv[2], guest);
  }
  usleep(250000);
  puts("warm"), fflush(stdout);
  long done = shared->done, failed = shared->failed, first = round_trip_count;
  double began = now();
  usleep(atof(argv[3]) * 1e6);
  printf("%f %ld", (shared->done - done) / (now() - began), shared->failed - failed);
  long count = round_trip_count - first;
  if (count > 0 && first + count < SAMPLES) {
    qsort(round_trips + first, count, sizeof(double), ascending);
    printf(" %f %f", round_trips[first + count / 2] * 1e6, round_trips[first + count * 99 / 100] * 1e6);
  }
  puts(""), fflush(stdout);
  _exit(0);
}
