// A box on loopback that answers from a script, in whichever protocol it is spoken to.
#pragma once

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "conformance/script.hpp"

namespace tandem::conformance {

// One connection, which has a thread of its own.
struct Line {
    // Waits for a moment only. It is true also once the client has hung up.
    [[nodiscard]] bool has_news();
    void write(std::string_view bytes);
    // Carries out the faults that are the same in both protocols. `answer` is what `break off` sends half of.
    void fail(const boost::json::value& fault, std::string_view answer);
    void await_hang_up();

    boost::asio::ip::tcp::socket socket;
    Script& script;
    std::atomic<bool>& is_frozen;  // The whole box.
};

// Each returns or throws when the connection is to be closed.
void speak_http(Line& line);
void speak_binary(Line& line);

// Its clients must have ended before it is destroyed.
class ScriptedBox {
public:
    explicit ScriptedBox(Script& script);

    [[nodiscard]] std::string endpoint() const;

private:
    void accept_until(const std::stop_token& stop);
    void serve(boost::asio::ip::tcp::socket socket);

    Script& script_;
    std::atomic<bool> is_frozen_ = false;
    boost::asio::io_context io_;
    boost::asio::ip::tcp::acceptor acceptor_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
    std::jthread accepting_;
};

}  // namespace tandem::conformance
