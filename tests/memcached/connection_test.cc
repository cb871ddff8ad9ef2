// What memcached does for each connection, although the clients of a front end share theirs.
#include <gmock/gmock.h>

#include <fstream>

#include "base/temporary_directory.h"
#include "memcached/binary_protocol.h"
#include "memcached/front_end.h"
#include "support/server_process.h"
#include "support/test_helpers.h"

namespace capsule::memcached {
namespace {

using testing::HasSubstr;

class ConnectionTest : public testing::Test {
 protected:
  void StartServers(const std::vector<std::string>& origin_arguments) {
    origin_ = ServerProcess::StartMemcached(/*use_udp=*/false, origin_arguments);
    front_end_ = FrontEnd::Start({Address::Parse("127.0.0.1:0").value(),
                                  Address::Parse(origin_->GetAddress()).value(),
                                  services::Cache::MakeTables(1000).value()})
                     .value();
  }

  std::unique_ptr<TcpStream> Connect() const {
    std::unique_ptr<TcpStream> stream = TcpStream::Connect(front_end_->address()).value();
    stream->SetReceiveTimeout(std::chrono::seconds(15));
    return stream;
  }

  std::string ReadStats(std::string_view command) const {
    const std::unique_ptr<TcpStream> stream = Connect();
    std::string text(stream->Exchange(command).value());
    while (!text.ends_with("END")) text.append("\n").append(stream->ReadLine().value());
    return text;
  }

  std::unique_ptr<ServerProcess> origin_;
  std::unique_ptr<FrontEnd> front_end_;
};

TEST_F(ConnectionTest, EachClientMustAuthenticateIfTheOriginRequiresIt) {
  const TemporaryDirectory directory;
  std::ofstream(directory.path() / "users") << "user:secret\n";
  StartServers({"-Y", directory.path() / "users"});
  const std::unique_ptr<TcpStream> stream = Connect();
  ASSERT_EQ(stream->Exchange("set any 0 0 11\r\nuser secret\r\n").value(), "STORED");
  const std::string data = std::string(900'000, 'v') + "\r\n";
  ASSERT_EQ(stream->Exchange("set k 0 0 900000\r\n" + data).value(), "STORED");
  const std::unique_ptr<TcpStream> other_stream = Connect();
  EXPECT_THAT(other_stream->Exchange("get k\r\n").value(), HasSubstr("CLIENT_ERROR"));
  ASSERT_EQ(stream->Exchange("get k\r\nquit\r\n").value(), "VALUE k 0 900000");
  EXPECT_TRUE(stream->ReadBytes(data.size() + 5).value() == data + "END\r\n");
  EXPECT_THAT(GetMessage(stream->ReadLine().status()), HasSubstr("closed"));
}

TEST_F(ConnectionTest, ServesAnOriginThatAcceptsOnlyTheBinaryProtocol) {
  StartServers({"-B", "binary"});
  const std::unique_ptr<TcpStream> stream = Connect();
  stream->output().append(GetBinaryNoOp());
  ASSERT_OK(stream->Flush());
  EXPECT_TRUE(BinaryPacket::Parse(stream->ReadBytes(24).value()).value().AnswersNoOp());
}

TEST_F(ConnectionTest, ListsClientsAndClosesIdleOnes) {
  StartServers({"-o", "idle_timeout=2"});
  const std::unique_ptr<TcpStream> stream = Connect();
  ASSERT_EQ(stream->Exchange("mn\r\n").value(), "MN");
  EXPECT_THAT(ReadStats("stats conns\r\n"),
              HasSubstr(":listen_addr tcp:" + front_end_->address().ToString()));
  ASSERT_TRUE(WaitUntil([&] {
    front_end_->CloseIdleClients();
    return !stream->ReceiveWithoutWaiting().ok();
  }));
  EXPECT_THAT(ReadStats("stats\r\n"), HasSubstr("STAT idle_kicks 1\n"));
}

TEST_F(ConnectionTest, LogsConnectionEventsAndRefusesAPipelinedDump) {
  StartServers({});
  const std::unique_ptr<TcpStream> watcher = Connect();
  ASSERT_EQ(watcher->Exchange("watch connevents\r\n").value(), "OK");
  const std::unique_ptr<TcpStream> stream = Connect();
  ASSERT_EQ(stream->Exchange("mg k v\r\nlru_crawler metadump all\r\n").value(), "EN");
  EXPECT_THAT(stream->Exchange("GET / HTTP/1.1\r\n").value(), HasSubstr("cannot pipeline"));
  EXPECT_TRUE(WaitUntil([&] {
    return watcher->ReceiveWithoutWaiting().ok() &&
           watcher->GetInput().find("reason=error") != std::string_view::npos;
  }));
}

}  // namespace
}  // namespace capsule::memcached
