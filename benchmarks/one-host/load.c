// Traffic for run.py. Each mode but `serve` prints one line of JSON.
//
//   load serve PORT                        answer one byte on each TCP connection, then close it
//   load connect IP PORT THREADS SECONDS   open such connections, one after another on each thread
//   load blast IP PORT FILE SECONDS        send FILE's datagrams round and round, as fast as possible
//
// FILE holds datagrams, each after its length as two little-endian bytes.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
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

int main(int argc, char **argv) {
  if (argc == 3 && !strcmp(argv[1], "serve")) {
    peer.sin_port = htons(atoi(argv[2]));
    serve();
  }
  if (argc != 6) errx(2, "see the top of load.c for its modes");
  peer.sin_addr.s_addr = inet_addr(argv[2]);
  peer.sin_port = htons(atoi(argv[3]));
  deadline = now() + atof(argv[5]);
  if (!strcmp(argv[1], "connect")) open_connections(atoi(argv[4]));
  else blast(argv[4]);
}
