// How commands, backups, scans and the bridges to Kafka judge an answer, and a silence.
#include <gtest/gtest.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "client/rest/client.hpp"

namespace tandem::rest {
namespace {

TEST(Connection, TakesAnErrorThatIsNoBoxsForALostOneUnlessItIsAboutTheSize) {
    for (const unsigned status : {301U, 400U, 401U, 403U, 404U, 410U, 429U, 502U, 503U, 504U}) {
        EXPECT_TRUE((Response{status, "no route", {{"content-type", "text/plain"}}}).asks_to_retry()) << status;
        EXPECT_TRUE(Response{status}.asks_to_retry()) << status;
        const Response of_box{status, "{}", {{"content-type", "application/problem+json"}}};
        EXPECT_EQ(of_box.asks_to_retry(), status == 429 || status == 503) << status;
    }
    for (const unsigned status : {200U, 204U, 413U, 414U, 431U})
        EXPECT_FALSE(Response{status}.asks_to_retry()) << status;
}

TEST(Connection, ToASilentBoxIsGivenUpLongBeforeASlowAnswerWouldBe) {
    namespace asio = boost::asio;
    using asio::ip::tcp;
    asio::io_context context;
    tcp::acceptor silent(context, {asio::ip::address_v4::loopback(), 0});
    tcp::acceptor living(context, {asio::ip::address_v4::loopback(), 0});
    silent.listen(0);
    tcp::socket filler(context);  // Behind this one, the kernel ignores further connections.
    filler.connect(silent.local_endpoint());
    living.async_accept([](const auto& /*error*/, tcp::socket socket) {
        std::string request;
        asio::read_until(socket, asio::dynamic_buffer(request), "\r\n\r\n");
        asio::write(socket, asio::buffer(std::string("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")));
    });
    const auto url_of = [](const tcp::acceptor& box) {
        return "http://127.0.0.1:" + std::to_string(box.local_endpoint().port());
    };
    constexpr std::chrono::seconds slow(30);
    Client client({.endpoints = {url_of(silent), url_of(living)}}, slow);
    const std::jthread server([&] { context.run_for(slow); });
    EXPECT_EQ(client.call({.target = "/"}, slow).status, 200);
}

// Answers each request at once, but "/slow" only once it has been pinged twice.
class PingedBox {
public:
    [[nodiscard]] std::string url() const { return "http://127.0.0.1:" + std::to_string(port_); }
    [[nodiscard]] int slow_requests() const { return slow_requests_; }
    void start() {
        accept();
        server_ = std::jthread([this] { context_.run(); });
    }
    ~PingedBox() { context_.stop(); }

private:
    using Socket = boost::asio::ip::tcp::socket;

    static void answer(Socket& socket) {
        boost::system::error_code ignored;
        boost::asio::write(socket, boost::asio::buffer(std::string("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")),
                           ignored);
    }
    void accept() {
        acceptor_.async_accept([this](const auto& /*error*/, Socket socket) {
            std::string request;
            boost::system::error_code ignored;
            boost::asio::read_until(socket, boost::asio::dynamic_buffer(request), "\r\n\r\n", ignored);
            if (request.starts_with("GET /slow")) {
                ++slow_requests_;
                slow_ = std::move(socket);
            } else {
                answer(socket);
                if (slow_.is_open() && ++pings_ >= 2) answer(slow_);
            }
            accept();
        });
    }

    boost::asio::io_context context_;
    boost::asio::ip::tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
    std::uint16_t port_ = acceptor_.local_endpoint().port();
    Socket slow_{context_};
    std::atomic<int> slow_requests_ = 0;
    int pings_ = 0;
    std::jthread server_;
};

TEST(Connection, LeavesABoxThatDiesAmidALongRequestButNotOneThatIsSlow) {
    const PingedBox dead;  // The kernel takes its connections and requests.
    PingedBox slow;
    slow.start();
    constexpr std::chrono::seconds patience(60);
    Client client({.endpoints = {dead.url(), slow.url()}}, patience);
    EXPECT_EQ(client.call({.target = "/slow"}, patience).status, 200);
    EXPECT_EQ(slow.slow_requests(), 1);
}

}  // namespace
}  // namespace tandem::rest
