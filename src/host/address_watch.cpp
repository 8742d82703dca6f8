#include "host/address_watch.hpp"

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

namespace tandem {

struct AddressWatch::Lookup {
    std::vector<std::string> found;
    std::atomic<bool> is_done = false;
};

AddressWatch::AddressWatch(const BoxConfig& config, Resolve resolve) : resolve_(std::move(resolve)) {
    const std::string name = listening_address(config).address;
    const std::vector<std::string> found = is_ip_address(name) ? std::vector<std::string>() : resolve_(name);
    if (found.empty()) return;
    name_ = name;
    bound_ = found.front();
}

std::optional<std::string> AddressWatch::look() {
    if (name_.empty() || (lookup_ && !lookup_->is_done)) return std::nullopt;
    const std::shared_ptr<Lookup> ended = std::exchange(lookup_, std::make_shared<Lookup>());
    // A stop must not wait for it.
    std::thread([lookup = lookup_, name = name_, resolve = resolve_] {
        lookup->found = resolve(name);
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
