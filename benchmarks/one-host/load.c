// Traffic for run.py. Each mode that ends prints one line of JSON.
//
//   load serve PORT                        answer one byte on each TCP connection, then close it
//   load connect IP PORT THREADS SECONDS   open such connections, one after another on each thread
//   load blast IP PORT FILE SECONDS        send FILE's datagrams round and round, as fast as possible
//   load echo PORT                         answer each datagram with itself
//   load probe IP PORT SECONDS             time one of those each millisecond, every second from a new port
//   load flood IP PORT udp|syn             send small datagrams of one flow, or SYNs of many, as fast as possible
//
// FILE holds datagrams, each after its length as two little-endian bytes.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { SERVER_THREADS = 32, MAX_THREADS = 256, MAX_DATAGRAMS = 1024, BATCH = 32 };

static struct sockaddr_in peer = {.sin_family = AF_INET};
static double deadline;
static atomic_long completed, failed, dialled;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static void on_threads(int count, void *(*work)(void *), void *argument) {
  pthread_t threads[MAX_THREADS];
  if (count < 1 || count > MAX_THREADS) errx(2, "use 1 to %d threads", MAX_THREADS);
  for (int i = 0; i < count; i++) pthread_create(&threads[i], NULL, work, argument);
  for (int i = 0; i < count; i++) pthread_join(threads[i], NULL);
}

static void *answer(void *listener) {
  for (;;) {
    char byte;
    int stream = accept(*(int *)listener, NULL, NULL);
    if (read(stream, &byte, 1) == 1) send(stream, &byte, 1, MSG_NOSIGNAL);
    close(stream);
  }
  return NULL;
}

static void serve(void) {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (void *)&peer, sizeof peer) || listen(listener, 4096)) err(1, "listen");
  on_threads(SERVER_THREADS, answer, &listener);
}

static void *call(void *unused) {
  const struct timeval patience = {.tv_sec = 3};
  while (now() < deadline) {
    // Source ports go round in order, so that a five-tuple comes back as late as it can.
    struct sockaddr_in own = {AF_INET, htons(1024 + dialled++ % 64000)};
    char byte = 0;
    int stream = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(stream, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    setsockopt(stream, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
    bind(stream, (void *)&own, sizeof own);
    int whole = !connect(stream, (void *)&peer, sizeof peer) && write(stream, &byte, 1) == 1 &&
                read(stream, &byte, 1) == 1 && read(stream, &byte, 1) == 0;
    close(stream);
    ++*(whole ? &completed : &failed);
  }
  return unused;
}

static void open_connections(int threads) {
  double start = now();
  on_threads(threads, call, NULL);
  printf("{\"completed\":%ld,\"failed\":%ld,\"seconds\":%f}\n", completed, failed, now() - start);
}

static void blast(const char *path) {
  static struct iovec datagrams[MAX_DATAGRAMS];
  int count = 0, sender = socket(AF_INET, SOCK_DGRAM, 0);
  FILE *file = fopen(path, "rb");
  if (!file || connect(sender, (void *)&peer, sizeof peer)) err(1, "%s", path);
  for (uint16_t length; count < MAX_DATAGRAMS && fread(&length, 2, 1, file); count++) {
    datagrams[count] = (struct iovec){malloc(length), length};
    if (!fread(datagrams[count].iov_base, length, 1, file)) errx(1, "%s is cut short", path);
  }
  if (!count) errx(1, "%s is empty", path);
  long sent = 0;
  while (now() < deadline) {
    struct mmsghdr batch[BATCH];
    for (int i = 0; i < BATCH; i++)
      batch[i].msg_hdr = (struct msghdr){.msg_iov = &datagrams[(sent + i) % count], .msg_iovlen = 1};
    int taken = sendmmsg(sender, batch, BATCH, 0);
    if (taken < 0) err(1, "send");
    sent += taken;
  }
  printf("{\"sent\":%ld}\n", sent);
}

static void echo(void) {
  int server = socket(AF_INET, SOCK_DGRAM, 0);
  if (bind(server, (void *)&peer, sizeof peer)) err(1, "bind");
  for (;;) {
    char bytes[64];
    socklen_t size = sizeof peer;
    int length = recvfrom(server, bytes, sizeof bytes, 0, (void *)&peer, &size);
    if (length > 0) sendto(server, bytes, length, 0, (void *)&peer, size);
  }
}

static int ascending(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

// Socket 0 stays. The others are replaced in turn, so a new connection has 512 ms to be answered.
static void probe(double seconds) {
  enum { SOCKETS = 257 };
  struct pollfd sockets[SOCKETS];
  int count = seconds * 1000, sent = 0, answered = 0;
  double start = now(), *times = calloc(count + 1, sizeof *times);
  for (int i = 0; i < SOCKETS; i++) sockets[i] = (struct pollfd){socket(AF_INET, SOCK_DGRAM, 0), POLLIN, 0};
  while (now() < start + seconds + 0.5) {
    if (sent < count && now() >= start + sent / 1e3) {
      int *sender = &sockets[sent % 2 ? 1 + sent / 2 % (SOCKETS - 1) : 0].fd;
      if (sent++ % 2 && !close(*sender)) *sender = socket(AF_INET, SOCK_DGRAM, 0);
      double time = now();
      sendto(*sender, &time, sizeof time, 0, (void *)&peer, sizeof peer);
    }
    if (ppoll(sockets, SOCKETS, &(struct timespec){.tv_nsec = 200000}, NULL) <= 0) continue;
    for (int i = 0; i < SOCKETS; i++) {
      double time;
      if (sockets[i].revents && recv(sockets[i].fd, &time, sizeof time, MSG_DONTWAIT) > 0 && answered < count)
        times[answered++] = (now() - time) * 1e3;
    }
  }
  qsort(times, answered, sizeof *times, ascending);
  printf("{\"sent\":%d,\"lost\":%d,\"p50_ms\":%.2f,\"p99_ms\":%.2f}\n", sent, sent - answered,
         times[answered / 2], times[answered * 99 / 100]);
}

static void flood(int is_syn) {
  int sender = socket(AF_INET, is_syn ? SOCK_RAW : SOCK_DGRAM, is_syn ? IPPROTO_TCP : 0), checksum = 0;
  struct sockaddr_in own;
  if (connect(sender, (void *)&peer, sizeof peer)) err(1, "connect");
  getsockname(sender, (void *)&own, &(socklen_t){sizeof own});
  uint32_t ends[] = {ntohl(own.sin_addr.s_addr), ntohl(peer.sin_addr.s_addr)};
  for (int i = 0; i < 2; i++) checksum += (ends[i] >> 16) + (ends[i] & 0xffff);
  checksum += IPPROTO_TCP + sizeof(struct tcphdr) + ntohs(peer.sin_port) + 0x5002;
  for (uint16_t port = 0;;) {
    struct tcphdr segments[BATCH];
    struct iovec parts[BATCH];
    struct mmsghdr batch[BATCH];
    for (int i = 0; i < BATCH; i++, port++) {
      segments[i] = (struct tcphdr){.th_sport = htons(port), .th_dport = peer.sin_port, .th_off = 5, .th_flags = TH_SYN};
      segments[i].th_sum = htons(0xffff - (checksum + port) % 0xffff);
      parts[i] = (struct iovec){&segments[i], sizeof *segments};
      batch[i].msg_hdr = (struct msghdr){.msg_iov = &parts[i], .msg_iovlen = 1};
    }
    sendmmsg(sender, batch, BATCH, 0);
  }
}

int main(int argc, char **argv) {
  if (argc == 3) {
    peer.sin_port = htons(atoi(argv[2]));
    if (!strcmp(argv[1], "serve")) serve();
    if (!strcmp(argv[1], "echo")) echo();
  }
  if (argc != 5 && argc != 6) errx(2, "see the top of load.c for its modes");
  peer.sin_addr.s_addr = inet_addr(argv[2]);
  peer.sin_port = htons(atoi(argv[3]));
  if (!strcmp(argv[1], "flood")) flood(!strcmp(argv[4], "syn"));
  if (argc == 5) return probe(atof(argv[4])), 0;
  deadline = now() + atof(argv[5]);
  if (!strcmp(argv[1], "connect")) open_connections(atoi(argv[4]));
  else blast(argv[4]);
}
