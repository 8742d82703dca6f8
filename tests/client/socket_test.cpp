#include "client/socket.hpp"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "config/founding.hpp"
#include "support/eventually.hpp"

namespace tandem::client {
namespace {

namespace asio = boost::asio;
using testing::HasSubstr;

// The keys of box b0 in a new cluster, for that address.
Keys keys_for(const std::string& address) {
    ClusterSpec spec{.boxes = loopback_boxes(3, 7400)};
    for (BoxAddress& box : spec.boxes) box.address = address;
    return found_cluster(spec).configs[0].keys;
}

// Sends a line to a TLS echo server on 127.0.0.1 that has these keys. Returns the echo, or the failure.
std::string echo(const std::string& line, const Keys& server, const std::string& trusted) {
    asio::io_context io;
    asio::ip::tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
    asio::ssl::context tls(asio::ssl::context::tls_server);
    tls.use_certificate_chain(asio::buffer(server.certificate));
    tls.use_private_key(asio::buffer(server.private_key), asio::ssl::context::pem);
    const std::string endpoint = "https://127.0.0.1:" + std::to_string(acceptor.local_endpoint().port());
    const std::jthread serving([&] {
        asio::ssl::stream<asio::ip::tcp::socket> stream(acceptor.accept(), tls);
        boost::system::error_code error;
        std::string heard;
        stream.handshake(asio::ssl::stream_base::server, error);
        if (!error) asio::read_until(stream, asio::dynamic_buffer(heard), '\n', error);
        if (!error) asio::write(stream, asio::buffer(heard), error);
        if (!error) stream.shutdown(error);
    });

    Socket socket(targets_of({{endpoint}, "", trusted}).front());
    socket.outgoing().append(line);
    Buffer answer;
    EXPECT_TRUE(support::eventually([&] {
        socket.send();
        socket.receive(answer);
        return !socket.failure().empty();
    }));
    return answer.empty() ? socket.failure() : std::string(answer.view());
}

TEST(Socket, CarriesMoreOverTlsThanTheKernelBuffers) {
    const Keys keys = keys_for("127.0.0.1");
    const std::string line = std::string(8'000'000, 'x') + "\n";
    EXPECT_TRUE(echo(line, keys, keys.ca) == line);
}

TEST(Socket, TrustsEachOfSeveralAuthorities) {
    const Keys first = keys_for("127.0.0.1");
    const Keys second = keys_for("127.0.0.1");
    EXPECT_EQ(echo("hello\n", first, first.ca + second.ca), "hello\n");
    EXPECT_EQ(echo("hello\n", second, first.ca + second.ca), "hello\n");
}

TEST(Socket, TellsNothingToABoxOfAnotherCluster) {
    EXPECT_THAT(echo("secret\n", keys_for("127.0.0.1"), keys_for("127.0.0.1").ca), HasSubstr("not trusted"));
}

TEST(Socket, TellsNothingToABoxWithAnotherAddress) {
    const Keys keys = keys_for("elsewhere.example");
    EXPECT_THAT(echo("secret\n", keys, keys.ca), HasSubstr("IP address mismatch"));
}

}  // namespace
}  // namespace tandem::client
