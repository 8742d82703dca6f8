#include "host/address_watch.hpp"

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace tandem {
namespace {

using boost::asio::ip::tcp;

// In the resolver's order, so the first is the one that a host binds. Empty if the lookup fails.
std::vector<std::string> addresses_of(const std::string& name) {
    boost::asio::io_context io;
    boost::system::error_code error;
    std::vector<std::string> addresses;
    for (const auto& found : tcp::resolver(io).resolve(name, "", error))
        addresses.push_back(found.endpoint().address().to_string());
    return addresses;
}

bool is_of_this_machine(const std::string& address) {
    boost::asio::io_context io;
    boost::system::error_code error;
    const tcp::endpoint any_port(boost::asio::ip::make_address(address, error), 0);
    tcp::socket socket(io);
    if (!error) socket.open(any_port.protocol(), error);
    if (!error) socket.bind(any_port, error);
    return !error;
}

}  // namespace

struct AddressWatch::Lookup {
    std::vector<std::string> found;
    std::atomic<bool> is_done = false;
};

AddressWatch::AddressWatch(const BoxConfig& config) {
    const std::string name = listening_address(config).address;
    const std::vector<std::string> found = is_ip_address(name) ? std::vector<std::string>() : addresses_of(name);
    if (found.empty()) return;
    name_ = name;
    bound_ = found.front();
}

std::optional<std::string> AddressWatch::look() {
    if (name_.empty() || (lookup_ && !lookup_->is_done)) return std::nullopt;
    const std::shared_ptr<Lookup> ended = std::exchange(lookup_, std::make_shared<Lookup>());
    // A stop must not wait for it.
    std::thread([lookup = lookup_, name = name_] {
        lookup->found = addresses_of(name);
        lookup->is_done = true;
    }).detach();
    if (!ended || ended->found.empty()) return std::nullopt;
    const std::string& first = ended->found.front();
    const bool still_serves = std::ranges::count(ended->found, bound_) != 0 && is_of_this_machine(bound_);
    // A machine that has lost its lease may answer for its own name with a loopback address.
    const bool could_serve = is_of_this_machine(first) && (!is_loopback(first) || is_loopback(bound_));
    return !still_serves && could_serve ? std::optional(first) : std::nullopt;
}

}  // namespace tandem
