#include "conformance/scripted_box.hpp"

#include <poll.h>

#include <array>
#include <boost/asio/write.hpp>

namespace tandem::conformance {
namespace {

namespace asio = boost::asio;

bool is_readable(int descriptor) {
    constexpr int moment_ms = 20;
    pollfd state{.fd = descriptor, .events = POLLIN};
    return ::poll(&state, 1, moment_ms) == 1;
}

}  // namespace

bool Line::has_news() {
    return is_readable(socket.native_handle());
}

void Line::write(std::string_view bytes) {
    if (!is_frozen) asio::write(socket, asio::buffer(bytes));
}

void Line::fail(const boost::json::value& fault, std::string_view answer) {
    if (fault == "break off") write(answer.substr(0, answer.size() - 3));
    if (fault == "nonsense") write(std::string_view("\4\0\0\0 this is no answer\r\n\r\n", 26));
    if (fault == "proxy error") write("HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: 2\r\n\r\nno");
    if (fault == "freeze") is_frozen = true;
    // Closing with unread bytes would reset the connection, and so take back what was written.
    if (!is_frozen) socket.shutdown(asio::socket_base::shutdown_send);
    await_hang_up();
}

void Line::await_hang_up() {
    std::array<char, 4096> ignored{};
    for (boost::system::error_code error; !error;) socket.read_some(asio::buffer(ignored), error);
}

ScriptedBox::ScriptedBox(Script& script)
    : script_(script), accepting_([this](const std::stop_token& stop) { accept_until(stop); }) {}

std::string ScriptedBox::endpoint() const {
    return "http://127.0.0.1:" + std::to_string(acceptor_.local_endpoint().port());
}

void ScriptedBox::accept_until(const std::stop_token& stop) {
    std::vector<std::jthread> connections;
    while (!stop.stop_requested()) {
        if (is_readable(acceptor_.native_handle()))
            connections.emplace_back(&ScriptedBox::serve, this, acceptor_.accept());
    }
}

void ScriptedBox::serve(asio::ip::tcp::socket socket) {
    Line line{std::move(socket), script_, is_frozen_};
    try {
        line.socket.set_option(asio::ip::tcp::no_delay(true));
        char first = 0;
        line.socket.receive(asio::buffer(&first, 1), asio::socket_base::message_peek);
        first == '\0' ? speak_binary(line) : speak_http(line);
    } catch (const boost::system::system_error&) {
        return;  // The client has hung up.
    }
}

}  // namespace tandem::conformance
