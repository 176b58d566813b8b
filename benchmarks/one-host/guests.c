// Guests for packets.py: clients and servers that make and answer raw frames, so that no guest's TCP is timed.
// A guest holds a TAP's file, as QEMU does, or is DPDK's virtio driver on a vhost-user socket.
//
//   guests tap|virtio SPEC...     SPEC is DEVICE,MAC,IP,ROUTER_MAC[,PUBLIC_IP], a client and then its server.
//                                 DEVICE is NAMESPACE/NAME or a socket's path. A NAME like guest0 is a veth.
// Each line of input is a test, and gets one line of JSON:
//   KIND PAIRS FLOWS BYTES SECONDS WINDOW GAP_US CLIENT_CORES SERVER_CORES      (cores as 6+7)
//   open    each of a pair's FLOWS gets one datagram and its answer
//   pps     datagrams over those flows in scattered order; at most WINDOW on their way, or any number with 0
//   Open, Pps  the same with TCP: a handshake and one byte, and then segments that nobody acknowledges
//   cps     TCP: connect, a byte each way, close (7 frames); at most WINDOW open
//   rr      pair 0 times round trips, GAP_US apart, while the other pairs do as in pps
// BYTES is the frame's length. With 0 it is 60 to 75 at random, so that UDP GSO can seldom join two.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <ctype.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <pthread.h>
#include <rte_ethdev.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/ioctl.h>
#include <unistd.h>

enum { BURST = 32, MAX_GUESTS = 32, SAMPLES = 1 << 22, FIN = 1, SYN = 2, ACK = 16, ECHO = 1, TIMED = 2, FIRST_SEQUENCE = 1000 };
enum kind { OPEN, PPS, CPS, RR };

struct guest {
  _Alignas(128) atomic_long done;  // A server's datagrams, or a client's answers and connections.
  _Alignas(128) long sent, lost, seen, next, call;
  double moved_at;
  int file, port, queued;
  uint8_t mac[6], router[6], scratch[2048];
  uint32_t ip, called;
  struct rte_mempool *pool;
  struct rte_mbuf *queue[2 * BURST];
} guests[MAX_GUESTS];

static int is_virtio, is_stream, pairs, bytes, window, clients, servers;
static enum kind kind;
static long flows, sample_count, twice;
static double gap, samples[SAMPLES];
static atomic_int is_sending, is_running, is_timing;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static uint32_t sum(const uint8_t *at, int length, uint32_t total) {
  for (int i = 0; i < length; i += 2) total += at[i] << 8 | (i + 1 < length ? at[i + 1] : 0);
  return total;
}

static void put16(uint8_t *at, uint16_t value) { at[0] = value >> 8, at[1] = value; }
static void put32(uint8_t *at, uint32_t value) { put16(at, value >> 16), put16(at + 2, value); }
static uint16_t get16(const uint8_t *at) { return at[0] << 8 | at[1]; }
static uint32_t get32(const uint8_t *at) { return (uint32_t)get16(at) << 16 | get16(at + 2); }

static void put_sum(uint8_t *at, uint32_t total) {
  total = (total & 0xffff) + (total >> 16);
  put16(at, ~(total + (total >> 16)));
}

static void flush(struct guest *g) {
  if (!g->queued) return;
  int taken = rte_eth_tx_burst(g->port, 0, g->queue, g->queued);
  rte_pktmbuf_free_bulk(g->queue + taken, g->queued - taken);
  g->queued = 0;
}

// Starts a frame. `finish` sends it.
static uint8_t *begin(struct guest *g, int length, int protocol, uint32_t to, int source_port, int port) {
  uint8_t *f = g->scratch + 10;
  if (is_virtio) {
    if (g->queued == 2 * BURST) flush(g);
    struct rte_mbuf *m = rte_pktmbuf_alloc(g->pool);
    if (m) f = (uint8_t *)rte_pktmbuf_append(g->queue[g->queued++] = m, length);
  }
  memset(f, 0, 64);
  memcpy(f, g->router, 6), memcpy(f + 6, g->mac, 6), put16(f + 12, 0x800);
  f[14] = 0x45, put16(f + 16, length - 14), f[20] = 0x40, f[22] = 64, f[23] = protocol;
  put32(f + 26, g->ip), put32(f + 30, to), put_sum(f + 24, sum(f + 14, 20, 0));
  put16(f + 34, source_port), put16(f + 36, port);
  return f;
}

static void finish(struct guest *g, int length) {
  if (!is_virtio) (void)!write(g->file, g->scratch, 10 + length);
}

static void datagram(struct guest *g, uint32_t to, int source_port, int port, int length, int wish, long number) {
  uint8_t *f = begin(g, length, 17, to, source_port, port);
  put16(f + 38, length - 34), f[42] = wish, put32(f + 44, number);
  finish(g, length);
}

static void segment(struct guest *g, uint32_t to, int source_port, int port, int flags, uint32_t seq, uint32_t ack, int data) {
  uint8_t *f = begin(g, 54 + data, 6, to, source_port, port);
  put32(f + 38, seq), put32(f + 42, ack), f[46] = 0x50, f[47] = flags, put16(f + 48, 60000);
  put_sum(f + 50, sum(f + 26, 28 + data, 6 + 20 + data));
  finish(g, 54 + data);
}

static void take(struct guest *g, int is_server, const uint8_t *f, long *done) {
  if (get16(f + 12) != 0x800) return;
  uint32_t from = get32(f + 26);
  int their_port = get16(f + 34), port = get16(f + 36);
  if (f[23] == 17) {
    if (is_server && f[42]) datagram(g, from, port, their_port, 60, f[42], get32(f + 44));
    else if (is_server || f[42] == ECHO) ++*done;
    else if (get32(f + 44) == (uint32_t)g->next && g->seen < g->next) {
      if (is_timing && sample_count < SAMPLES) samples[sample_count++] = now() - g->moved_at;
      g->seen = g->next;
    } else twice++;
  } else if (f[23] == 6) {
    uint32_t seq = get32(f + 38), ack = get32(f + 42);
    int flags = f[47], data = get16(f + 16) - 40;
    if (is_server) {
      if (flags == SYN) segment(g, from, port, their_port, SYN | ACK, ~seq, seq + 1, 0);
      else if (is_stream && data == 1) segment(g, from, port, their_port, ACK, ack, seq + 1, 0);
      else if (is_stream) *done += data > 0;
      else if (data) segment(g, from, port, their_port, ACK | FIN, ack, seq + 1, 1);
      else if (flags & FIN) segment(g, from, port, their_port, ACK, ack, seq + 1, 0);
    } else if (flags & SYN) {
      segment(g, from, port, their_port, ACK, ack, seq + 1, 0);
      segment(g, from, port, their_port, ACK, ack, seq + 1, 1);
    } else if (flags & FIN) segment(g, from, port, their_port, ACK | FIN, ack, seq + 2, 0);
    else if (flags == ACK) ++*done;
  }
}

static void receive(struct guest *g, int is_server) {
  long done = 0;
  if (is_virtio) {
    struct rte_mbuf *got[BURST];
    int count = rte_eth_rx_burst(g->port, 0, got, BURST);
    for (int i = 0; i < count; i++) rte_prefetch0(rte_pktmbuf_mtod(got[i], void *));
    for (int i = 0; i < count; i++) take(g, is_server, rte_pktmbuf_mtod(got[i], uint8_t *), &done);
    rte_pktmbuf_free_bulk(got, count);
    flush(g);
  } else {
    uint8_t frame[2048];
    for (int i = 0; i < BURST && read(g->file, frame, sizeof frame) > 0; i++) take(g, is_server, frame + 10, &done);
  }
  if (done) g->done += done;
}

static void offer(struct guest *g, struct guest *server, double time) {
  if (kind == RR && g == guests) {
    int is_lost = g->seen < g->next && time > g->moved_at + 0.05;
    if (is_lost || (g->seen == g->next && time >= g->moved_at + gap)) {
      g->lost += is_lost, g->moved_at = now();
      datagram(g, server->called, 1024, 5000, 60, TIMED, ++g->next);
    }
    return flush(g);
  }
  long done = kind == OPEN || kind == CPS ? g->done : server->done, room = BURST;
  if (window) {
    // What has not come after 20 ms of silence is lost.
    if (done != g->seen) g->seen = done, g->moved_at = time;
    else if (time > g->moved_at + 0.02) g->lost = g->sent - done, g->moved_at = time;
    room = RTE_MIN(room, window - (g->sent - done - g->lost));
    if (room < RTE_MIN(window, 8)) return;
  }
  for (; room > 0 && !(kind == OPEN && g->sent == flows); room--, g->sent++) {
    uint64_t random = (g->sent + 1) * 0x9e3779b97f4a7c15;
    long flow = kind == OPEN ? g->sent : kind == CPS ? g->call++ : (random >> 32) * flows >> 32;
    int source_port = 1024 + flow % 64000, port = 5000 + flow / 64000 % 500;
    int length = bytes ?: 60 + ((random ^ random >> 29) * 0xbf58476d1ce4e5b9 >> 60);
    if (kind == CPS) segment(g, server->called, source_port, port, SYN, random >> 32, 0, 0);
    else if (!is_stream) datagram(g, server->called, source_port, port, length, kind == OPEN, 0);
    else if (kind == OPEN) segment(g, server->called, source_port, port + 500, SYN, FIRST_SEQUENCE, 0, 0);
    else segment(g, server->called, source_port, port + 500, ACK, FIRST_SEQUENCE + 2, ~FIRST_SEQUENCE + 1, length - 54);
  }
  flush(g);
}

// Thread n of a side serves the pairs n, n + threads and so on. In `rr` with two threads, the first has pair 0 alone.
static void *work(void *argument) {
  long number = (long)argument / 2, is_server = (long)argument % 2, threads = is_server ? servers : clients;
  if (is_virtio) rte_thread_register();
  while (is_running) {
    double time = is_server ? 0 : now();
    for (int pair = 0; pair < pairs; pair++) {
      if ((kind == RR && threads == 2 ? pair > 0 : pair % threads) != number) continue;
      struct guest *g = guests + 2 * pair;
      receive(g + is_server, is_server);
      if (!is_server && is_sending) offer(g, g + 1, time);
      if (!is_server && !servers) receive(g + 1, 1);
    }
  }
  if (is_virtio) rte_thread_unregister();
  return NULL;
}

static int start(pthread_t *threads, char *cores, int is_server) {
  int count = 0;
  for (char *core; *cores != '-' && (core = strsep(&cores, "+"));) {
    cpu_set_t set = {0};
    pthread_attr_t attributes;
    CPU_SET(atoi(core), &set), pthread_attr_init(&attributes);
    pthread_attr_setaffinity_np(&attributes, sizeof set, &set);
    pthread_create(threads + count, &attributes, work, (void *)(2L * count + is_server));
    count++;
    if (!cores) break;
  }
  return count;
}

static int count_cores(const char *cores) {
  int count = *cores != '-';
  while (*cores) count += *cores++ == '+';
  return count;
}

static long total(int is_sent) {
  long all = 0;
  for (int i = 0; i < 2 * pairs; i++) all += is_sent ? guests[i].sent : guests[i].done;
  return all;
}

static int ascending(const void *a, const void *b) { return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b); }

static void run(char *line) {
  char name[8], client_cores[32], server_cores[32];
  double seconds;
  sscanf(line, "%7s %d %ld %d %lf %d %lf %31s %31s", name, &pairs, &flows, &bytes, &seconds, &window, &gap, client_cores, server_cores);
  is_stream = isupper(*name), *name = tolower(*name);
  kind = *name == 'o' ? OPEN : *name == 'p' ? PPS : *name == 'c' ? CPS : RR;
  gap *= 1e-6, sample_count = twice = 0, is_running = is_sending = 1;
  clients = count_cores(client_cores), servers = count_cores(server_cores);
  for (struct guest *g = guests; g < guests + MAX_GUESTS; g++) g->done = g->sent = g->lost = g->seen = g->next = 0, g->moved_at = now();
  pthread_t threads[16];
  start(threads, client_cores, 0), start(threads + clients, server_cores, 1);
  if (kind != OPEN) usleep(300000);
  puts("warm"), fflush(stdout);
  long done = kind == OPEN ? 0 : total(0), sent = total(1), lost = 0;
  double began = now();
  is_timing = 1;
  while (now() < began + seconds && !(kind == OPEN && total(1) == flows * pairs)) usleep(5000);
  if (kind == OPEN) usleep(50000);
  double elapsed = now() - began;
  done = total(0) - done, sent = total(1) - sent, is_timing = is_sending = 0;
  puts("over"), fflush(stdout);
  usleep(100000), is_running = 0;
  for (int i = 0; i < clients + servers; i++) pthread_join(threads[i], NULL);
  lost = kind == RR ? guests->lost : total(1) - total(0);
  printf("{\"rate\": %.0f, \"offered\": %.0f, \"done\": %ld, \"lost\": %ld", done / elapsed, sent / elapsed, done, lost);
  qsort(samples, sample_count, sizeof *samples, ascending);
  if (sample_count)
    printf(", \"p50\": %.1f, \"p99\": %.1f, \"max\": %.0f, \"twice\": %ld", samples[sample_count / 2] * 1e6,
           samples[sample_count * 99 / 100] * 1e6, samples[sample_count - 1] * 1e6, twice);
  puts("}"), fflush(stdout);
}

static void open_tap(struct guest *g, char *device) {
  char path[256];
  snprintf(path, sizeof path, "/run/netns/%s", strsep(&device, "/"));
  if (setns(open(path, O_RDONLY), CLONE_NEWNET)) err(1, "%s", path);
  if (!strncmp(device, "guest", 5)) {
    struct ifreq link = {0};
    strcpy(link.ifr_name, device);
    g->file = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0), ioctl(g->file, SIOCGIFINDEX, &link);
    setsockopt(g->file, SOL_PACKET, PACKET_VNET_HDR, &(int){1}, 4);
    setsockopt(g->file, SOL_SOCKET, SO_RCVBUFFORCE, &(int){4 << 20}, 4);
    if (bind(g->file, (void *)&(struct sockaddr_ll){AF_PACKET, htons(3), link.ifr_ifindex}, sizeof(struct sockaddr_ll))) err(1, "%s", device);
    return;
  }
  struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR};
  strncpy(request.ifr_name, device, IFNAMSIZ - 1);
  g->file = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(g->file, TUNSETIFF, &request)) err(1, "%s", device);
}

static void open_virtio(struct guest *g, int port, const char *path) {
  char name[32], arguments[300];
  snprintf(name, sizeof name, "net_virtio_user%d", port);
  snprintf(arguments, sizeof arguments, "path=%s,server=1,queue_size=1024,mrg_rxbuf=0,in_order=0", path);
  if (rte_eal_hotplug_add("vdev", name, arguments)) errx(1, "no device at %s", path);
  g->port = port, g->pool = rte_pktmbuf_pool_create(name, 4095, 256, 0, RTE_MBUF_DEFAULT_BUF_SIZE, 0);
  if (!g->pool || rte_eth_dev_configure(port, 1, 1, &(struct rte_eth_conf){0}) || rte_eth_rx_queue_setup(port, 0, 1024, 0, NULL, g->pool) ||
      rte_eth_tx_queue_setup(port, 0, 1024, 0, NULL) || rte_eth_dev_start(port))
    errx(1, "cannot start %s", path);
}

int main(int argc, char **argv) {
  is_virtio = !strcmp(argv[1], "virtio");
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  char *eal[] = {"guests", "--no-huge", "-m", "256", "--no-pci", "--no-shconf", "--no-telemetry", "--log-level=lib.*:error"};
  int out = dup(1);
  dup2(2, 1);
  if (is_virtio && rte_eal_init(RTE_DIM(eal), eal) < 0) errx(1, "no DPDK");
  sched_setaffinity(0, sizeof allowed, &allowed);
  for (int i = 2; i < argc; i++) {
    struct guest *g = guests + i - 2;
    char *device = strsep(&argv[i], ",");
    rte_ether_unformat_addr(strsep(&argv[i], ","), (void *)g->mac);
    g->ip = ntohl(inet_addr(strsep(&argv[i], ",")));
    rte_ether_unformat_addr(strsep(&argv[i], ","), (void *)g->router);
    g->called = argv[i] ? ntohl(inet_addr(argv[i])) : g->ip;
    is_virtio ? open_virtio(g, i - 2, device) : open_tap(g, device);
  }
  fflush(stdout), dup2(out, 1);
  puts("ready"), fflush(stdout);
  for (char line[200]; fgets(line, sizeof line, stdin);) run(line);
  _exit(0);
}
