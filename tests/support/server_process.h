// Servers that choose their own port. Header-only; link capsule_fleet.
#pragma once

#include <memory>
#include <regex>
#include <string>
#include <vector>

#include "base/file.h"
#include "fleet/child_process.h"
#include "support/test_helpers.h"

namespace capsule {

class ServerProcess {
 public:
  // Waits until the output has a match of `port_pattern`, whose first group is the port.
  ServerProcess(const std::vector<std::string>& arguments,
                const std::vector<std::string>& environment,
                const std::string& port_pattern = R"(listening on [0-9.]+:(\d+)\D)") {
    Start(arguments, environment, "log", port_pattern);
  }

  // An unmodified memcached on a loopback IP of its own. On a shared IP, another process could take
  // its port after a kill, or share its UDP port, which it binds with SO_REUSEADDR.
  static std::unique_ptr<ServerProcess> StartMemcached(
      bool use_udp = false, const std::vector<std::string>& options = {}) {
    static uint32_t server_count = 0;
    std::unique_ptr<ServerProcess> server(new ServerProcess);
    server->ip_ = Address{GetReservedIp(server_count++ % kSubnetSize), 0}.FormatIp();
    std::vector<std::string> arguments = {"memcached",
                                          "-u",
                                          "root",
                                          "-l",
                                          server->ip_,
                                          "-t",
                                          "2",
                                          "-p",
                                          use_udp ? "0" : "-1",
                                          "-U",
                                          use_udp ? "-1" : "0"};
    arguments.insert(arguments.end(), options.begin(), options.end());
    server->Start(arguments,
                  {"MEMCACHED_PORT_FILENAME=" + (server->directory_.path() / "ports").string()},
                  "ports", R"(INET: (\d+)\D)");
    return server;
  }

  const std::string& port() const { return port_; }
  std::string GetAddress() const { return ip_ + ":" + port_; }
  std::string ReadLog() const { return ReadFile(directory_.path() / "log").value_or(""); }
  ChildProcess& process() { return *process_; }

 private:
  ServerProcess() = default;

  void Start(const std::vector<std::string>& arguments, const std::vector<std::string>& environment,
             const std::string& port_file_name, const std::string& port_pattern) {
    process_ = ChildProcess::Start({arguments, directory_.path() / "log", environment}).value();
    const bool is_ready = WaitUntil([&] {
      const std::string text = ReadFile(directory_.path() / port_file_name).value_or("");
      std::smatch match;
      if (std::regex_search(text, match, std::regex(port_pattern))) port_ = match[1];
      return !port_.empty();
    });
    EXPECT_TRUE(is_ready) << arguments[0] << " did not start: " << ReadLog();
  }

  TemporaryDirectory directory_;
  std::unique_ptr<ChildProcess> process_;
  std::string ip_ = "127.0.0.1";
  std::string port_;
};

}  // namespace capsule
