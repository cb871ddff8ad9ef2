#include "security/certificates.h"

#include <absl/strings/str_join.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/status.h"
#include "capsule/address.h"
#include "security/crypto.h"

namespace capsule {
namespace {

constexpr int kValidityDays = 3653;
// Tolerates hosts whose clocks are behind the issuer's.
constexpr int kBackdateDays = 1;

template <auto kFree>
struct Deleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Extension = std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

absl::Status MakeOpensslError(std::string_view action) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return MakeInvalidArgument("cannot {}: {}", action, reason ? reason : "OpenSSL gave no reason");
}

Bio OpenText(const std::string& text) {
  return Bio(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string GetText(const Bio& bio) {
  char* data = nullptr;
  const auto byte_count = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, byte_count};
}

absl::StatusOr<Key> ParseKey(const std::string& pem) {
  Key key(PEM_read_bio_PrivateKey(OpenText(pem).get(), nullptr, nullptr, nullptr));
  if (!key) return MakeOpensslError("parse a private key");
  return key;
}

// Null if `pem` is invalid.
Certificate ParseCertificate(const std::string& pem) {
  return Certificate(PEM_read_bio_X509(OpenText(pem).get(), nullptr, nullptr, nullptr));
}

// A null `issuer` makes the certificate self-signed.
absl::StatusOr<std::string> SignCertificate(const std::string& common_name, const Key& key,
                                            const Extensions& extensions, X509* issuer,
                                            const Key& issuer_key) {
  const Certificate owner(X509_new());
  X509* certificate = owner.get();
  if (issuer == nullptr) issuer = certificate;
  const auto* name = reinterpret_cast<const unsigned char*>(common_name.c_str());
  if (!X509_set_version(certificate, X509_VERSION_3) ||
      !ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), GenerateRandomUint64() | 1) ||
      !X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdateDays, 0, nullptr) ||
      !X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) ||
      !X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                  name, -1, -1, 0) ||
      !X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) ||
      !X509_set_pubkey(certificate, key.get())) {
    return MakeOpensslError("build the certificate of " + common_name);
  }
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const Extension extension(X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    if (!extension || !X509_add_ext(certificate, extension.get(), -1)) {
      return MakeOpensslError("add the certificate extension " + value);
    }
  }
  const Bio output(BIO_new(BIO_s_mem()));
  if (!X509_sign(certificate, issuer_key.get(), EVP_sha256()) ||
      !PEM_write_bio_X509(output.get(), certificate)) {
    return MakeOpensslError("sign the certificate of " + common_name);
  }
  return GetText(output);
}

}  // namespace

absl::StatusOr<std::string> GeneratePrivateKey() {
  const Key key(EVP_EC_gen("P-256"));
  const Bio output(BIO_new(BIO_s_mem()));
  if (!key ||
      !PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr)) {
    return MakeOpensslError("generate a P-256 key");
  }
  return GetText(output);
}

absl::StatusOr<std::string> CreateCaCertificate(const std::string& common_name,
                                                const std::string& private_key) {
  CAPSULE_ASSIGN_OR_RETURN(const Key key, ParseKey(private_key));
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign"},
                                 {NID_subject_key_identifier, "hash"}};
  return SignCertificate(common_name, key, extensions, nullptr, key);
}

absl::StatusOr<std::string> IssueCertificate(const CertificateAuthority& authority,
                                             const CertificateSubject& subject,
                                             const std::string& private_key) {
  CAPSULE_ASSIGN_OR_RETURN(const Key key, ParseKey(private_key));
  CAPSULE_ASSIGN_OR_RETURN(const Key issuer_key, ParseKey(authority.private_key));
  const Certificate issuer = ParseCertificate(authority.certificate);
  if (!issuer || !X509_check_private_key(issuer.get(), issuer_key.get())) {
    return MakeOpensslError("match the CA certificate with its key");
  }
  std::vector<std::string> names;
  names.reserve(subject.dns_names.size() + subject.ips.size());
  for (const std::string& name : subject.dns_names) names.push_back("DNS:" + name);
  for (const uint32_t ip : subject.ips) names.push_back("IP:" + Address{ip, 0}.FormatIp());
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                                 {NID_authority_key_identifier, "keyid"},
                                 {NID_subject_alt_name, absl::StrJoin(names, ",")}};
  return SignCertificate(subject.common_name, key, extensions, issuer.get(), issuer_key);
}

absl::StatusOr<int64_t> FindFirstExpiry(const std::vector<std::string>& certificates) {
  int64_t first_expiry_unix_s = INT64_MAX;
  for (const std::string& pem : certificates) {
    const Certificate certificate = ParseCertificate(pem);
    std::tm expiry{};
    if (!certificate || !ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry)) {
      return MakeOpensslError("parse a certificate");
    }
    first_expiry_unix_s = std::min<int64_t>(first_expiry_unix_s, timegm(&expiry));
  }
  return first_expiry_unix_s;
}

}  // namespace capsule
