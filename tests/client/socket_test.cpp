#include "client/socket.hpp"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "io/config/founding.hpp"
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

// A TLS echo server on 127.0.0.1 that has these keys, and a client's view of it.
class Echo {
public:
    Echo(const Keys& keys, const std::string& trusted)
        : target_(targets_of({{"https://127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port())}, "", trusted})
                      .front()) {
        use(keys);
    }

    // It still dials the same address.
    void call_it(const std::string& name) {
        std::string failure;
        target_.address = look_up(target_, failure);
        target_.host = name;
    }

    // Its name then has two addresses, and nothing listens at the first.
    void put_a_dead_address_first() {
        std::string failure;
        live_ = look_up(target_, failure);
        dead_ = look_up({.host = "127.0.0.2", .port = target_.port}, failure);
        target_.address = std::make_shared<addrinfo>(*dead_);
        target_.address->ai_next = live_.get();
    }

    [[nodiscard]] bool is_refused() const {
        Socket socket(target_);
        socket.outgoing().append("hello\n");
        Buffer answer;
        return support::eventually([&] {
            socket.send();
            socket.receive(answer);
            return socket.was_refused();
        });
    }

    void use(const Keys& keys) {
        tls_ = asio::ssl::context(asio::ssl::context::tls_server);
        tls_.use_certificate_chain(asio::buffer(keys.certificate));
        tls_.use_private_key(asio::buffer(keys.private_key), asio::ssl::context::pem);
    }

    // On a new connection. Returns the echo, or the failure.
    std::string say(const std::string& line) {
        const std::jthread serving([&] {
            asio::ssl::stream<asio::ip::tcp::socket> stream(acceptor_.accept(), tls_);
            boost::system::error_code error;
            std::string heard;
            stream.handshake(asio::ssl::stream_base::server, error);
            const char* const name = SSL_get_servername(stream.native_handle(), TLSEXT_NAMETYPE_host_name);
            greeted_as = name == nullptr ? "" : name;
            resumed += SSL_session_reused(stream.native_handle());
            if (!error) asio::read_until(stream, asio::dynamic_buffer(heard), '\n', error);
            if (!error) asio::write(stream, asio::buffer(heard), error);
            if (!error) stream.shutdown(error);
        });

        Socket socket(target_);
        socket.outgoing().append(line);
        Buffer answer;
        EXPECT_TRUE(support::eventually([&] {
            socket.send();
            socket.receive(answer);
            return !socket.failure().empty();
        }));
        return answer.empty() ? socket.failure() : std::string(answer.view());
    }

    int resumed = 0;
    std::string greeted_as;

private:
    asio::io_context io_;
    asio::ip::tcp::acceptor acceptor_{io_, {asio::ip::address_v4::loopback(), 0}};
    asio::ssl::context tls_{asio::ssl::context::tls_server};
    Target target_;
    std::shared_ptr<addrinfo> live_;
    std::shared_ptr<addrinfo> dead_;
};

std::string echo(const std::string& line, const Keys& server, const std::string& trusted) {
    return Echo(server, trusted).say(line);
}

TEST(Socket, ResumesItsSessionWithTheSameBoxAndChecksAnyOther) {
    const Keys keys = keys_for("127.0.0.1");
    Echo box(keys, keys.ca);
    for (int count = 0; count < 3; ++count) EXPECT_EQ(box.say("hello\n"), "hello\n");
    EXPECT_EQ(box.resumed, 2);
    box.use(keys_for("127.0.0.1"));
    EXPECT_THAT(box.say("secret\n"), HasSubstr("not trusted"));
    box.use(keys);
    EXPECT_EQ(box.say("hello\n"), "hello\n");
    EXPECT_EQ(box.resumed, 2);
}

TEST(Socket, NamesAHostInItsGreetingButNoAddress) {
    for (const std::string host : {"tandem.grid.test", "127.0.0.1"}) {
        const Keys keys = keys_for(host);
        Echo box(keys, keys.ca);
        box.call_it(host);
        EXPECT_EQ(box.say("hello\n"), "hello\n");
        EXPECT_EQ(box.greeted_as, host == "127.0.0.1" ? "" : host);
    }
}

TEST(Socket, GoesOnToANamesNextAddressAndStaysThere) {
    const Keys keys = keys_for("127.0.0.1");
    Echo box(keys, keys.ca);
    box.put_a_dead_address_first();
    ASSERT_TRUE(box.is_refused());
    for (int count = 0; count < 2; ++count) EXPECT_EQ(box.say("hello\n"), "hello\n");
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
