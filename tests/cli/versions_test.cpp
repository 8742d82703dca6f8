// The command line against a scripted box, which shows what a proxy in front of a real one could deliver late.
#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "base/os/file.hpp"
#include "support/outcomes.hpp"

namespace tandem::support {
namespace {

// Takes one request on each connection, tells a command the version, and then refuses it, saying what it named.
class BoxOfVersionSeven {
public:
    BoxOfVersionSeven() {
        accept();
        thread_ = std::jthread([this](const std::stop_token& stop) {
            const std::stop_callback on_stop(stop, [this] { context_.stop(); });
            context_.run();
        });
    }

    [[nodiscard]] std::uint16_t port() const { return port_; }

private:
    using Tcp = boost::asio::ip::tcp;

    void accept() {
        acceptor_.async_accept([this](boost::system::error_code error, Tcp::socket socket) {
            namespace http = boost::beast::http;
            boost::beast::flat_buffer buffer;
            http::request<http::string_body> request;
            http::read(socket, buffer, request, error);
            http::response<http::string_body> response(http::status::ok, 11, R"({"in_touch":true})");
            if (request.method() != http::verb::get) {
                const std::string version(request[http::field::if_match]);
                response.result(version == R"("unknown")" ? http::status::precondition_failed : http::status::conflict);
                response.set(http::field::content_type, "application/problem+json");
                response.set(http::field::etag, R"("7")");
                response.body() =
                    version == R"("7")" ? R"({"detail":"it named version 7"})" : R"({"detail":"it did not"})";
            }
            response.keep_alive(false);
            response.prepare_payload();
            http::write(socket, response, error);
            accept();
        });
    }

    boost::asio::io_context context_;
    Tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
    std::uint16_t port_ = acceptor_.local_endpoint().port();
    std::jthread thread_;
};

TEST(Versions, EachCommandFetchesTheVersionOfWhatItChangesAndNamesIt) {
    BoxOfVersionSeven box;
    const TempFolder folder;
    const std::string file = folder.path() / "cluster.json";
    os::replace_file(file, fmt::format(R"({{"endpoints":["http://127.0.0.1:{}"],"token":"any","ca":""}})", box.port()));
    const std::vector<std::vector<std::string>> commands{{"kill", "meter/1"},
                                                         {"resume", "meter/1", "--skip"},
                                                         {"resume", "--all"},
                                                         {"deploy", file},
                                                         {"table", "set", "tariffs", file},
                                                         {"token", "create", "consoles"},
                                                         {"token", "revoke", "consoles"},
                                                         {"box", "drain", "b1"}};
    for (std::vector<std::string> words : commands) {
        words.insert(words.end(), {"--cluster", file});
        EXPECT_THAT(run_tandem(words), fails_with("it named version 7")) << words[0] << ' ' << words[1];
    }
}

}  // namespace
}  // namespace tandem::support
