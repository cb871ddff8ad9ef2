#include "security/secrets.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/file.h"
#include "security/certificates.h"
#include "security/crypto.h"
#include "support/test_helpers.h"

namespace capsule {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Whether OpenSSL's strict verification accepts the certificate for a TLS server at `ip`.
bool VerifyCertificate(const fs::path& certificate_path, const fs::path& ca_path,
                       const char* ip = nullptr) {
  BIO* file = BIO_new_file(certificate_path.c_str(), "r");
  X509* certificate = PEM_read_bio_X509(file, nullptr, nullptr, nullptr);
  X509_STORE* store = X509_STORE_new();
  X509_STORE_load_file(store, ca_path.c_str());
  X509_STORE_set_flags(store, X509_V_FLAG_X509_STRICT);
  X509_STORE_set_purpose(store, X509_PURPOSE_SSL_SERVER);
  if (ip != nullptr) X509_VERIFY_PARAM_set1_ip_asc(X509_STORE_get0_param(store), ip);
  X509_STORE_CTX* context = X509_STORE_CTX_new();
  X509_STORE_CTX_init(context, store, certificate, nullptr);
  const bool valid = X509_verify_cert(context) == 1;
  X509_STORE_CTX_free(context);
  X509_STORE_free(store);
  X509_free(certificate);
  BIO_free(file);
  return valid;
}

// Signs the CA's certificate again, to expire in `day_count` days.
void SetCaExpiry(const fs::path& certificate_path, int day_count) {
  BIO* input = BIO_new_file(certificate_path.c_str(), "r");
  X509* certificate = PEM_read_bio_X509(input, nullptr, nullptr, nullptr);
  BIO* key_input = BIO_new_file(fs::path(certificate_path).replace_extension("key").c_str(), "r");
  EVP_PKEY* key = PEM_read_bio_PrivateKey(key_input, nullptr, nullptr, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), day_count, 0, nullptr);
  X509_sign(certificate, key, EVP_sha256());
  BIO* output = BIO_new_file(certificate_path.c_str(), "w");
  PEM_write_bio_X509(output, certificate);
  for (BIO* file : {input, key_input, output}) BIO_free(file);
  EVP_PKEY_free(key);
  X509_free(certificate);
}

class SecretsTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(InitializeSecrets(directory_, {0x0a000001})); }

  TemporaryDirectory parent_;
  const fs::path directory_ = parent_.path() / "secrets";
};

TEST_F(SecretsTest, OnlyTheOwnerHasAccess) {
  std::vector<fs::path> paths(fs::recursive_directory_iterator(parent_.path()), {});
  EXPECT_GT(paths.size(), 10);
  for (const fs::path& path : paths) {
    EXPECT_EQ(fs::status(path).permissions() & ~fs::perms::owner_all, fs::perms::none) << path;
  }
}

TEST_F(SecretsTest, EtcdTrustsNoNodeCertificate) {
  ASSERT_OK_AND_ASSIGN(const AllocatorSecrets secrets, LoadAllocatorSecrets(directory_));
  const TlsFiles& etcd = secrets.etcd;
  EXPECT_TRUE(VerifyCertificate(etcd.certificate, etcd.ca_certificate, "10.0.0.1"));
  EXPECT_FALSE(VerifyCertificate(etcd.certificate, etcd.ca_certificate, "10.0.0.2"));
  const fs::path switch_certificate = directory_ / "switch/node.pem";
  EXPECT_TRUE(VerifyCertificate(switch_certificate, directory_ / "allocator/node-ca.pem"));
  EXPECT_FALSE(VerifyCertificate(switch_certificate, etcd.ca_certificate));
}

TEST_F(SecretsTest, InitializingAgainAddsAddressesAndKeepsKeys) {
  ASSERT_OK_AND_ASSIGN(const auto old_node, LoadNodeSecrets(directory_, NodeRole::kSwitch));
  ASSERT_OK_AND_ASSIGN(const auto old_allocator, LoadAllocatorSecrets(directory_));
  ASSERT_OK(InitializeSecrets(directory_, {0x0a000001, 0x0a000002}));
  ASSERT_OK_AND_ASSIGN(const auto node, LoadNodeSecrets(directory_, NodeRole::kSwitch));
  ASSERT_OK_AND_ASSIGN(const auto allocator, LoadAllocatorSecrets(directory_));
  EXPECT_EQ(node.tls.ca_certificate, old_node.tls.ca_certificate);
  EXPECT_EQ(node.datagram_key, old_node.datagram_key);
  EXPECT_EQ(allocator.operator_credential, old_allocator.operator_credential);
  EXPECT_EQ(allocator.credential_key, old_allocator.credential_key);
  EXPECT_TRUE(
      VerifyCertificate(allocator.etcd.certificate, allocator.etcd.ca_certificate, "10.0.0.2"));
}

TEST_F(SecretsTest, RenewalExtendsTheCaAndOldAndNewCertificatesVerifyEachOther) {
  const fs::path old_directory = parent_.path() / "old";
  for (const char* name : {"node-ca.pem", "etcd-ca.pem"}) {
    SetCaExpiry(directory_ / "authority" / name, 5);
  }
  fs::copy(directory_, old_directory, fs::copy_options::recursive);
  ASSERT_OK(InitializeSecrets(directory_, {0x0a000001}));
  const auto count_remaining_days = [](const fs::path& path) {
    return static_cast<double>(*FindFirstExpiry({*ReadFile(path)}) - time(nullptr)) / 86'400;
  };
  for (const std::string name : {"node", "etcd"}) {
    const fs::path old_ca = old_directory / "authority" / (name + "-ca.pem");
    const fs::path new_ca = directory_ / "allocator" / (name + "-ca.pem");
    EXPECT_NEAR(count_remaining_days(old_ca), 5, 0.1);
    EXPECT_NEAR(count_remaining_days(new_ca), 3653, 0.1);
    EXPECT_TRUE(VerifyCertificate(directory_ / "allocator" / (name + ".pem"), old_ca));
    EXPECT_TRUE(VerifyCertificate(old_directory / "allocator" / (name + ".pem"), new_ca));
  }
}

TEST_F(SecretsTest, RenewalKeepsACaWhoseKeyIsWrong) {
  const fs::path path = directory_ / "authority/node-ca.pem";
  SetCaExpiry(path, 5);
  const std::string expected = *ReadFile(path);
  ASSERT_OK(WriteFileAtomically(directory_ / "authority/node-ca.key", *GeneratePrivateKey()));
  EXPECT_THAT(GetMessage(InitializeSecrets(directory_, {})), HasSubstr("with its key"));
  EXPECT_EQ(*ReadFile(path), expected);
}

TEST_F(SecretsTest, ASwitchHostNeedsOnlyItsDirectoryAndCannotReplaceTheCa) {
  fs::remove_all(directory_ / "authority");
  fs::remove_all(directory_ / "allocator");
  EXPECT_OK(LoadNodeSecrets(directory_, NodeRole::kSwitch));
  EXPECT_THAT(GetMessage(LoadAllocatorSecrets(directory_).status()), HasSubstr("fleet init"));
  EXPECT_TRUE(absl::IsFailedPrecondition(InitializeSecrets(directory_, {})));
}

TEST_F(SecretsTest, RefusesAKeyThatOtherUsersCanRead) {
  fs::permissions(directory_ / "switch/node.key", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(GetMessage(LoadNodeSecrets(directory_, NodeRole::kSwitch).status()),
              HasSubstr("chmod 600"));
}

TEST_F(SecretsTest, RefusesATruncatedKey) {
  ASSERT_OK(WriteFileAtomically(directory_ / "switch/datagram.key", "00ff"));
  EXPECT_THAT(GetMessage(LoadNodeSecrets(directory_, NodeRole::kSwitch).status()),
              HasSubstr("64 hexadecimal digits"));
}

TEST(CryptoTest, MacMatchesTheReferenceBlake2b) {
  // hashlib.blake2b(b"message", key=b"k" * 32, digest_size=32)
  EXPECT_EQ(EncodeHex(ComputeMac(std::string(kMacKeyBytes, 'k'), "message")),
            "0cd2f0127e8f864a79e3eb3fb3d12e3863093785fc8775394506ec2329f7af7b");
}

TEST(CryptoTest, ComparesLengthsAndContents) {
  EXPECT_TRUE(AreEqualInConstantTime("abc", "abc"));
  EXPECT_FALSE(AreEqualInConstantTime("abc", "abd"));
  EXPECT_FALSE(AreEqualInConstantTime("", "abc"));
}

}  // namespace
}  // namespace capsule
