// The roofline of a datapath on sockets: an agent's system calls and cipher, and nothing else.
//
//   wire THREADS DEVICE,NUMBER,PEER...
//
// Each guest's device is joined by UDP to the one with the same NUMBER at that PEER. The DEVICE `outside` is a
// gateway's TUN, where a guest's NUMBER is the last byte of its address. There is no table, lock, checksum or replay
// window, and a large frame is cut without a TCP header for each piece. NO_CIPHER=1 copies in place of the cipher.
// The THREADS share the guests. With SPLIT=1, each guest's packets from the tunnel have one more thread.
#define _GNU_SOURCE
#include <aegis.h>
#include <arpa/inet.h>
#include <err.h>
#include <fcntl.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/virtio_net.h>
#include <net/if.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

// As long as the tunnel's.
struct __attribute__((packed)) header {
  uint64_t nonce[2];
  uint32_t at, frame_bytes;
  uint8_t unused[48], tag[16];
};

enum { BATCH = 16, BATCH_BYTES = 256 << 10, SLOT = (70 << 10) + 192, FIRST_PORT = 7000 };
enum { DATAGRAM = 1472, RUN = 44 * DATAGRAM, HEADER = sizeof(struct header), PIECE = DATAGRAM - HEADER };
enum { VIRTIO = sizeof(struct virtio_net_hdr), NUMBER_AT = 19 };

// The tunnel carries what a TUN does. This goes before it on the way to a guest, all of which have one MAC.
static const uint8_t ethernet[ETH_HLEN] = {2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1, 8, 0}, key[16] = {1};

struct way {
  void (*pass)(struct way *, uint8_t (*)[SLOT]);
  int device, tunnel, is_tun, batch;
  uint64_t sealed;
  // The frame that is being joined, and how much of it has come.
  uint32_t joined;
  uint8_t frame[SLOT];
};

static long poll_ns = 100000;
static int has_cipher, tunnels[256];

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void set(int s, int level, int name, int value) {
  if (setsockopt(s, level, name, &value, sizeof value)) err(1, "option %d", name);
}

static int open_socket(int family, int type) {
  int s = socket(family, type | SOCK_NONBLOCK, 0);
  set(s, SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20);
  set(s, SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20);
  return s;
}

static int open_link(const char *name) {
  int link = open_socket(AF_PACKET, SOCK_RAW);
  set(link, SOL_PACKET, PACKET_VNET_HDR, 1);
  set(link, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  struct sockaddr_ll device = {AF_PACKET, htons(ETH_P_ALL), if_nametoindex(name)};
  if (bind(link, (void *)&device, sizeof device)) err(1, "%s", name);
  return link;
}

static int open_queue(const char *name) {
  struct ifreq request = {.ifr_flags = IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI | IFF_VNET_HDR};
  strcpy(request.ifr_name, name);
  int queue = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  if (ioctl(queue, TUNSETIFF, &request) || ioctl(queue, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)) err(1, "%s", name);
  return queue;
}

static int open_tunnel(const char *address, int number) {
  int tunnel = open_socket(AF_INET, SOCK_DGRAM);
  set(tunnel, SOL_UDP, UDP_SEGMENT, DATAGRAM);
  set(tunnel, SOL_UDP, UDP_GRO, 1);
  struct sockaddr_in own = {AF_INET, htons(FIRST_PORT + number)}, peer = {AF_INET, own.sin_port, {inet_addr(address)}};
  if (bind(tunnel, (void *)&own, sizeof own) || connect(tunnel, (void *)&peer, sizeof peer)) err(1, "%s", address);
  return tunnels[number] = tunnel;
}

// Moves a frame's virtio header for a link header that grows by so much, and returns its new place.
static uint8_t *grow(uint8_t *frame, int bytes) {
  struct virtio_net_hdr *virtio = memmove(frame - bytes, frame, VIRTIO);
  if (virtio->hdr_len) virtio->hdr_len += bytes;
  if (virtio->csum_start) virtio->csum_start += bytes;
  return frame - bytes;
}

// Reads about as much as stays in the cache.
static int receive(struct way *way, int from, uint8_t (*slots)[SLOT], struct mmsghdr *batch) {
  struct iovec parts[BATCH];
  int count = 0, length;
  for (int i = 0; i < way->batch; i++) {
    parts[i] = (struct iovec){slots[i], SLOT};
    batch[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1};
  }
  if (from == way->tunnel || !way->is_tun) count = recvmmsg(from, batch, way->batch, 0, 0);
  else while (count < way->batch && (length = read(from, slots[count], SLOT)) > 0) batch[count++].msg_len = length;
  if (count > 0) way->batch = batch->msg_len * BATCH > BATCH_BYTES ? BATCH_BYTES / batch->msg_len : BATCH;
  return count;
}

static uint8_t *seal(struct way *way, const uint8_t *frame, int bytes, uint8_t *out) {
  for (int at = 0; at < bytes; at += PIECE) {
    int length = bytes - at < PIECE ? bytes - at : PIECE;
    struct header *header = memcpy(out, &(struct header){{way->sealed++}, at, bytes}, HEADER);
    if (has_cipher) aegis128l_encrypt_detached(out + HEADER, header->tag, 16, frame + at, length, out, HEADER - 16, out, key);
    else memcpy(out + HEADER, frame + at, length);
    out += HEADER + length;
  }
  return out;
}

static void to_tunnel(struct way *way, uint8_t (*slots)[SLOT]) {
  struct mmsghdr batch[BATCH], runs[2 * BATCH];
  struct iovec parts[2 * BATCH];
  uint8_t *out = slots[BATCH];
  int count = receive(way, way->device, slots, batch), link = way->is_tun ? 0 : ETH_HLEN;
  for (int i = 0, waiting = 0; i < count; i++) {
    uint8_t *frame = grow(slots[i], -link), *end = seal(way, frame, batch[i].msg_len - link, out);
    for (; out < end; out += parts[waiting++].iov_len) {
      parts[waiting] = (struct iovec){out, end - out < RUN ? end - out : RUN};
      runs[waiting].msg_hdr = (struct msghdr){.msg_iov = &parts[waiting], .msg_iovlen = 1};
    }
    if (way->is_tun || i == count - 1 || out > slots[BATCH] + RUN / 2) {
      sendmmsg(way->is_tun ? tunnels[frame[VIRTIO + NUMBER_AT]] : way->tunnel, runs, waiting, 0);
      out = slots[BATCH], waiting = 0;
    }
  }
}

static void join(struct way *way, const uint8_t *datagram, int length) {
  const struct header *header = (void *)datagram;
  uint8_t *frame = way->frame + ETH_HLEN, *piece = frame + header->at;
  if (header->at && header->at != way->joined) return;
  if (!has_cipher) memcpy(piece, datagram + HEADER, length);
  else if (aegis128l_decrypt_detached(piece, datagram + HEADER, length, header->tag, 16, datagram, HEADER - 16, datagram, key))
    errx(1, "a wrong tag");
  if ((way->joined = header->at + length) < header->frame_bytes) return;
  int link = way->is_tun ? 0 : ETH_HLEN;
  frame = grow(frame, link);
  memcpy(frame + VIRTIO, ethernet, link);
  if (write(way->device, frame, way->joined + link) < 0) warn("a frame is lost");
}

static void to_device(struct way *way, uint8_t (*slots)[SLOT]) {
  struct mmsghdr batch[BATCH];
  for (int i = 0, count = receive(way, way->tunnel, slots, batch); i < count; i++)
    for (unsigned at = 0; at < batch[i].msg_len;) {
      const struct header *header = (void *)(slots[i] + at);
      int left = header->frame_bytes - header->at, length = left < PIECE ? left : PIECE;
      join(way, slots[i] + at, length);
      at += HEADER + length;
    }
}

static void *work(void *sources) {
  uint8_t(*slots)[SLOT] = malloc((BATCH + 2) * SLOT);
  struct epoll_event events[64];
  for (long last = 0;;) {
    int count = epoll_wait((long)sources, events, 64, now() < last + poll_ns ? 0 : -1);
    for (int i = 0; i < count; i++) ((struct way *)events[i].data.ptr)->pass(events[i].data.ptr, slots);
    if (count > 0) last = now();
    else sched_yield();
  }
}

static long start_thread(void) {
  long sources = epoll_create1(0);
  pthread_create(&(pthread_t){0}, 0, work, (void *)sources);
  return sources;
}

static void watch(int sources, int file, struct way *way) {
  struct epoll_event event = {EPOLLIN, {.ptr = memcpy(malloc(sizeof *way), way, sizeof *way)}};
  epoll_ctl(sources, EPOLL_CTL_ADD, file, &event);
}

int main(int argc, char **argv) {
  if (argc < 2 || aegis_init()) errx(1, "see the head of wire.c");
  if (getenv("POLL_US")) poll_ns = 1000 * atol(getenv("POLL_US"));
  has_cipher = !getenv("NO_CIPHER");
  memset(tunnels, -1, sizeof tunnels);
  int devices = argc - 2, count = atoi(argv[1]), threads[count];
  for (int i = 0; i < count; i++) threads[i] = start_thread();
  for (int i = 0; i < devices; i++) {
    char *peer = argv[2 + i], *name = strsep(&peer, ",");
    int number = atoi(strsep(&peer, ",")), is_tun = !strcmp(name, "outside");
    struct way way = {to_tunnel, is_tun ? open_queue(name) : open_link(name), open_tunnel(peer, number), is_tun, BATCH};
    watch(threads[i % count], way.device, &way);
    way.pass = to_device;
    watch(getenv("SPLIT") ? start_thread() : threads[i % count], way.tunnel, &way);
  }
  for (;;) pause();
}
