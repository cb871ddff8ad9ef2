#include "store/peer_client.h"

#include <absl/strings/strip.h>

#include <nlohmann/json.hpp>

#include "allocator_limits/limits.h"

namespace capsule::store {
namespace {

absl::StatusOr<Address> ParsePeerUrl(const std::string& peer_url) {
  return Address::Parse(std::string(absl::StripPrefix(peer_url, "https://")));
}

}  // namespace

std::unique_ptr<httplib::SSLClient> MakePeerClient(Address peer_address, const TlsFiles& tls,
                                                   Duration timeout) {
  auto client = std::make_unique<httplib::SSLClient>(peer_address.FormatIp(), peer_address.port,
                                                     tls.certificate, tls.private_key);
  client->set_ca_cert_path(tls.ca_certificate);
  client->set_tcp_nodelay(true);
  client->set_connection_timeout(timeout);
  client->set_read_timeout(timeout);
  client->set_write_timeout(timeout);
  return client;
}

std::string DescribeFailure(const httplib::Result& result) {
  return result ? fmt::format("HTTP status {}", result->status)
                : httplib::to_string(result.error());
}

absl::StatusOr<etcdserverpb::MemberListResponse> FetchMembers(const std::string& peer_url,
                                                              const TlsFiles& tls) {
  CAPSULE_ASSIGN_OR_RETURN(const Address address, ParsePeerUrl(peer_url));
  const httplib::Result result = MakePeerClient(address, tls, kPeerRequestTimeout)->Get("/members");
  const auto members =
      nlohmann::json::parse(result ? result->body : "", nullptr, /*allow_exceptions=*/false);
  if (!members.is_array()) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the etcd member at {} does not list the members: {}", peer_url,
                     DescribeFailure(result));
  }
  etcdserverpb::MemberListResponse list;
  for (const nlohmann::json& entry : members) {
    etcdserverpb::Member& member = *list.add_members();
    member.set_id(entry.at("id").get<uint64_t>());
    member.add_peer_urls(entry.at("peerURLs").at(0).get<std::string>());
    member.set_is_learner(entry.value("isLearner", false));
  }
  return list;
}

absl::StatusOr<DatabaseHash> FetchDatabaseHash(const std::string& peer_url, const TlsFiles& tls,
                                               int64_t revision) {
  CAPSULE_ASSIGN_OR_RETURN(const Address address, ParsePeerUrl(peer_url));
  httplib::Request request;
  request.method = "GET";
  request.path = "/members/hashkv";
  request.body = nlohmann::json{{"revision", revision}}.dump();
  const httplib::Result result = MakePeerClient(address, tls, kPeerRequestTimeout)->send(request);
  const auto answer =
      nlohmann::json::parse(result ? result->body : "", nullptr, /*allow_exceptions=*/false);
  if (!answer.contains("hash")) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "the etcd member at {} has no hash of revision {}: {}", peer_url, revision,
                     DescribeFailure(result));
  }
  return DatabaseHash{answer.at("hash").get<uint32_t>(),
                      answer.value("compact_revision", int64_t{0})};
}

}  // namespace capsule::store
