// ECDSA P-256 keys and X.509 certificates, as PEM text. Certificates are valid for ten years.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <string>
#include <vector>

namespace capsule {

struct CertificateAuthority {
  std::string certificate;
  std::string private_key;
};

struct CertificateSubject {
  std::string common_name;
  // Subject alternative names. There must be at least one.
  std::vector<std::string> dns_names;
  std::vector<uint32_t> ips;
};

absl::StatusOr<std::string> GeneratePrivateKey();

absl::StatusOr<std::string> CreateCaCertificate(const std::string& common_name,
                                                const std::string& private_key);

// A certificate for the public half of `private_key`, valid for TLS servers and clients.
absl::StatusOr<std::string> IssueCertificate(const CertificateAuthority& authority,
                                             const CertificateSubject& subject,
                                             const std::string& private_key);

// The earliest end of validity among `certificates`, in seconds since 1970.
absl::StatusOr<int64_t> FindFirstExpiry(const std::vector<std::string>& certificates);

}  // namespace capsule
