/*
 * Silent one-way and two-way partitions of loopback TCP connections. While a direction is dropped,
 * its bytes are discarded without an error. A connection that lost bytes is reset at its first use
 * after the partition heals.
 *
 * A broker connects from the address 127.1.x.y, where x.y is its own port, so that the accepting
 * broker can tell its peers from each other and from clients.
 */
#include "control.h"

#include <errno.h>
#include <netinet/in.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "disk.h"

enum { MAX_FD_COUNT = 65536, BROKER_NETWORK = 0x7f010000, CLIENT_PORT = 0 };

static struct connection {
  uint16_t peer_port;
  uint8_t is_open;
  uint8_t lost_directions;
} connections[MAX_FD_COUNT];

enum action { DELIVER, DISCARD, RESET };

static int is_connection(int fd) { return fd >= 0 && fd < MAX_FD_COUNT && connections[fd].is_open; }

static void add_connection(int fd, uint16_t peer_port) {
  tiller_require(fd < MAX_FD_COUNT, "tracking a connection");
  connections[fd] = (struct connection){.peer_port = peer_port, .is_open = 1};
}

/* Returns the IPv4 address inside a socket address, or NULL if it has none. */
static uint32_t *find_ipv4_address(struct sockaddr_storage *address) {
  if (address->ss_family == AF_INET) {
    return &((struct sockaddr_in *)address)->sin_addr.s_addr;
  }
  struct in6_addr *ipv6 = &((struct sockaddr_in6 *)address)->sin6_addr;
  return address->ss_family == AF_INET6 && IN6_IS_ADDR_V4MAPPED(ipv6) ? &ipv6->s6_addr32[3] : NULL;
}

static enum action choose_action(int fd, int direction) {
  if (!is_connection(fd)) {
    return DELIVER;
  }
  struct connection *connection = &connections[fd];
  int drop_flags = tiller_control->drop_flags[connection->peer_port];
  if (connection->lost_directions & ~drop_flags) {
    shutdown(fd, SHUT_RDWR);
    errno = ECONNRESET;
    return RESET;
  }
  connection->lost_directions |= drop_flags & direction;
  return drop_flags & direction ? DISCARD : DELIVER;
}

int connect(int fd, __CONST_SOCKADDR_ARG destination, socklen_t length) {
  struct sockaddr_storage source = {0};
  memcpy(&source, destination.__sockaddr__, length < sizeof source ? length : sizeof source);
  uint32_t *ipv4 = find_ipv4_address(&source);
  if (ipv4 && ntohl(*ipv4) == INADDR_LOOPBACK) {
    /* The port has the same offset in both address families. */
    in_port_t *port = &((struct sockaddr_in *)&source)->sin_port;
    add_connection(fd, ntohs(*port));
    *ipv4 = htonl(BROKER_NETWORK | tiller_control->broker_port);
    *port = 0;
    tiller_require(bind(fd, (struct sockaddr *)&source, length) == 0, "binding a source address");
  }
  return REAL(connect)(fd, destination, length);
}

int accept4(int listener, __SOCKADDR_ARG address, socklen_t *address_length, int flags) {
  int fd = REAL(accept4)(listener, address, address_length, flags);
  struct sockaddr_storage peer;
  socklen_t length = sizeof peer;
  if (fd >= 0 && getpeername(fd, (struct sockaddr *)&peer, &length) == 0) {
    uint32_t *ipv4 = find_ipv4_address(&peer);
    int is_broker = ipv4 && (ntohl(*ipv4) & 0xffff0000) == BROKER_NETWORK;
    add_connection(fd, is_broker ? ntohl(*ipv4) & 0xffff : CLIENT_PORT);
  }
  return fd;
}

int accept(int listener, __SOCKADDR_ARG address, socklen_t *address_length) {
  return accept4(listener, address, address_length, 0);
}

int close(int fd) {
  if (is_connection(fd)) {
    connections[fd].is_open = 0;
  }
  return REAL(close)(fd);
}

ssize_t sendmsg(int fd, const struct msghdr *message, int flags) {
  switch (choose_action(fd, DROP_OUTBOUND)) {
    case DELIVER:
      return REAL(sendmsg)(fd, message, flags);
    case DISCARD:
      return sum_lengths(message->msg_iov, message->msg_iovlen);
    default:
      return -1;
  }
}

ssize_t send(int fd, const void *bytes, size_t length, int flags) {
  struct iovec buffer = {(void *)bytes, length};
  return sendmsg(fd, &(struct msghdr){.msg_iov = &buffer, .msg_iovlen = 1}, flags);
}

ssize_t writev(int fd, const struct iovec *buffers, int count) {
  struct msghdr message = {.msg_iov = (struct iovec *)buffers, .msg_iovlen = count};
  return is_connection(fd) ? sendmsg(fd, &message, 0)
                           : tiller_write_file(fd, buffers, count, CURRENT_OFFSET);
}

ssize_t write(int fd, const void *bytes, size_t length) {
  return writev(fd, &(struct iovec){(void *)bytes, length}, 1);
}

ssize_t recv(int fd, void *bytes, size_t length, int flags) {
  enum action action = choose_action(fd, DROP_INBOUND);
  if (action == RESET) {
    return -1;
  }
  ssize_t result;
  do {
    result = REAL(recv)(fd, bytes, length, flags);
  } while (action == DISCARD && result > 0);
  return result;
}

ssize_t read(int fd, void *bytes, size_t length) {
  return is_connection(fd) ? recv(fd, bytes, length, 0) : REAL(read)(fd, bytes, length);
}
