// The client of Redis, Valkey and memcached.
#pragma once

#include <charconv>

#include "transport.h"

namespace capsule::peers {

// The limiter of capsule_transport.h in Lua.
inline constexpr std::string_view kLimiterScript = R"(
  local time = redis.call('TIME')
  local now = time[1] * 1000000 + time[2]
  local next_time = tonumber(redis.call('GET', KEYS[1])) or 0
  if next_time > now + (ARGV[2] - 1) * ARGV[1] then return 0 end
  redis.call('SET', KEYS[1], string.format('%d', math.max(next_time, now) + ARGV[1]))
  return 1)";

// RESP, or memcached's text protocol. A single connection blocks in recv, without epoll.
class TcpTransport : public Transport {
 public:
  TcpTransport(bool is_resp, Job job, int port, uint32_t connection_count, bool merges_reads)
      : is_resp_(is_resp), merges_reads_(merges_reads), job_(job), connections_(connection_count) {
    for (uint32_t i = 0; i < connection_count; ++i) {
      connections_[i].descriptor = Connect(SOCK_STREAM, port);
      if (connection_count > 1) epoll_.Add(connections_[i].descriptor, i);
    }
    if (job == Job::kLimiter) LoadScript();
  }

  // Sets every key to version 0, or to the number 0.
  void Preload() {
    constexpr uint32_t kBatch = 250;
    const std::string_view acknowledgement = is_resp_ ? "+OK\r\n" : "STORED\r\n";
    Connection& connection = connections_[0];
    for (uint32_t first = 0; first < kKeyCount; first += kBatch) {
      std::string expected;
      for (uint32_t key = first; key < first + kBatch; ++key) {
        AppendSet(key, job_ == Job::kCache ? GetBytes(MakeValue(key, 0)) : "0");
        expected += acknowledgement;
      }
      Write(connection);
      while (connection.input.size() < expected.size()) Read(connection);
      if (connection.input != expected) Abort("preload: " + connection.input.substr(0, 80));
      connection.input.clear();
    }
  }

  void Send(std::span<const Operation> batch) override {
    Connection& connection = connections_[batch[0].connection];
    connection.next_slot = batch[0].slot;
    if (merges_reads_) {
      AppendMultiGet(batch);
    } else {
      for (const Operation& operation : batch) AppendCommand(operation);
    }
    Write(connection);
  }

  void Receive(int64_t timeout_ns, AnswerSink& sink) override {
    if (connections_.size() == 1) return ReadAnswers(connections_[0], sink);
    for (const epoll_event& event : epoll_.Wait(timeout_ns)) {
      ReadAnswers(connections_[event.data.u32], sink);
    }
  }

 private:
  struct Connection {
    int descriptor = -1;
    uint32_t next_slot = 0;
    std::string input;
  };

  void Append(std::initializer_list<std::string_view> parts) {
    for (std::string_view part : parts) output_ += part;
  }

  void AppendSet(uint32_t key, std::string_view value) {
    const std::string size = std::to_string(value.size());
    const std::string_view name = GetKeyName(key);
    if (is_resp_) {
      Append({"*3\r\n$3\r\nSET\r\n$16\r\n", name, "\r\n$", size, "\r\n", value, "\r\n"});
    } else {
      Append({"set ", name, " 0 0 ", size, "\r\n", value, "\r\n"});
    }
  }

  void AppendMultiGet(std::span<const Operation> batch) {
    if (is_resp_) {
      Append({"*", std::to_string(batch.size() + 1), "\r\n$4\r\nMGET\r\n"});
      for (const Operation& read : batch) Append({"$16\r\n", GetKeyName(read.key), "\r\n"});
    } else {
      Append({"get"});
      for (const Operation& read : batch) Append({" ", GetKeyName(read.key)});
      Append({"\r\n"});
    }
  }

  void AppendCommand(const Operation& operation) {
    const std::string_view name = GetKeyName(operation.key);
    if (operation.is_write) {
      AppendSet(operation.key, GetBytes(MakeValue(operation.key, operation.version)));
    } else if (job_ == Job::kLimiter) {
      Append({script_prefix_, name, script_suffix_});
    } else if (job_ == Job::kCache) {
      Append({is_resp_ ? "*2\r\n$3\r\nGET\r\n$16\r\n" : "get ", name, "\r\n"});
    } else if (is_resp_) {
      Append({"*2\r\n$4\r\nINCR\r\n$16\r\n", name, "\r\n"});
    } else {
      Append({"incr ", name, " 1\r\n"});
    }
  }

  void LoadScript() {
    const auto encode_bulk = [](std::string_view text) {
      return "$" + std::to_string(text.size()) + "\r\n" + std::string(text) + "\r\n";
    };
    Connection& connection = connections_[0];
    Append({"*3\r\n", encode_bulk("SCRIPT"), encode_bulk("LOAD"), encode_bulk(kLimiterScript)});
    Write(connection);
    while (connection.input.size() < encode_bulk(std::string(40, '0')).size()) Read(connection);
    if (!connection.input.starts_with("$40")) Abort("SCRIPT LOAD: " + connection.input);
    script_prefix_ =
        "*6\r\n" + encode_bulk("EVALSHA") + connection.input + encode_bulk("1") + "$16\r\n";
    script_suffix_ = "\r\n" + encode_bulk(std::to_string(kLimiterIntervalUs)) +
                     encode_bulk(std::to_string(kLimiterBurst));
    connection.input.clear();
  }

  void Write(Connection& connection) {
    const size_t size =
        Check(send(connection.descriptor, output_.data(), output_.size(), 0), "send");
    if (size != output_.size()) Abort("short send");
    output_.clear();
  }

  static void Read(Connection& connection) {
    char buffer[16384];
    const size_t size = Check(recv(connection.descriptor, buffer, sizeof buffer, 0), "recv");
    if (size == 0) Abort("the server closed a connection");
    connection.input.append(buffer, size);
  }

  void ReadAnswers(Connection& connection, AnswerSink& sink) {
    Read(connection);
    const int64_t now = ReadClock();
    std::string_view input = connection.input;
    while (const std::optional<Answer> answer = TakeAnswer(input)) {
      sink.HandleAnswer(connection.next_slot++, *answer, now);
    }
    connection.input.erase(0, connection.input.size() - input.size());
  }

  static uint64_t ParseNumber(std::string_view text) {
    uint64_t number = 0;
    if (std::from_chars(text.begin(), text.end(), number).ptr != text.end()) {
      Abort("unexpected reply: " + std::string(text));
    }
    return number;
  }

  std::optional<Answer> TakeAnswer(std::string_view& input) const {
    const size_t line_feed = input.find('\n');
    if (line_feed == input.npos) return {};
    const std::string_view line = input.substr(0, line_feed - 1);
    size_t size = line_feed + 1;
    if (line == "END" || line[0] == '*') {
      input.remove_prefix(size);
      return TakeAnswer(input);
    }
    Answer answer{.received = true};
    if (line[0] == '$' || line[0] == 'V') {
      const size_t length = ParseNumber(line.substr(is_resp_ ? 1 : line.rfind(' ') + 1));
      answer.bytes = input.substr(size, length);
      size += length + std::strlen("\r\n");
      if (input.size() < size) return {};
    } else if (line != "+OK" && line != "STORED") {
      answer.number = ParseNumber(line.substr(is_resp_ ? 1 : 0));
    }
    input.remove_prefix(size);
    return answer;
  }

  const bool is_resp_;
  const bool merges_reads_;
  const Job job_;
  std::vector<Connection> connections_;
  Epoll epoll_;
  std::string output_, script_prefix_, script_suffix_;
};

}  // namespace capsule::peers
