#include "io/net/address_book.hpp"

#include <fmt/core.h>

#include "io/config/kept_addresses.hpp"
#include "io/net/call.hpp"

namespace tandem::net {

using asio::ip::tcp;

constexpr std::chrono::seconds lookup_gap{1};

void AddressBook::set(BoxId box, const BoxAddress& address) {
    Entry& entry = entries_[box];
    const bool is_known = entry.given.address == address.address;
    entry.given = address;
    if (is_known) return;
    if (is_ip_address(address.address)) entry.found = {asio::ip::make_address(address.address)};
    if (entry.found.empty()) recall(entry);
    look_up(entry);
}

void AddressBook::recall(Entry& entry) const {
    if (kept_.empty()) return;
    for (const std::string& address : recall_addresses(kept_, entry.given.address))
        entry.found.push_back(asio::ip::make_address(address));
}

void AddressBook::keep(const Entry& entry) {
    if (kept_.empty()) return;
    std::vector<std::string> addresses(entry.found.size());
    std::ranges::transform(entry.found, addresses.begin(), [](const Address& address) { return address.to_string(); });
    if (!keeper_) keeper_.emplace("addresses");
    keeper_->post([this, name = entry.given.address, addresses] { keep_addresses(kept_, name, addresses); });
}

void AddressBook::on_call_from(BoxId box, const Address& source) {
    if (Entry& entry = entries_[box]; entry.found.empty()) entry.found = {source};
}

void AddressBook::on_failed_call(BoxId box) {
    Entry& entry = entries_[box];
    ++entry.failed_calls;
    look_up(entry);
}

std::optional<AddressBook::Address> AddressBook::find(BoxId box) {
    const Entry& entry = entries_[box];
    if (entry.given.address.empty()) throw CallFailed("its address is not known");
    if (!entry.found.empty()) return entry.found[entry.failed_calls % entry.found.size()];
    if (entry.looking) return std::nullopt;
    throw CallFailed(fmt::format("cannot look up {}: {}", entry.given.address, entry.lookup_error));
}

void AddressBook::look_up(Entry& entry) {
    const std::string& name = entry.given.address;
    if (name.empty() || is_ip_address(name) || entry.looking || steady_now() < entry.next_lookup) return;
    entry.looking = true;
    const auto take = [this, &entry](boost::system::error_code error, const tcp::resolver::results_type& results) {
        entry.looking = false;
        entry.next_lookup = steady_now() + lookup_gap;
        entry.lookup_error = error.message();
        if (error) return;
        entry.found.clear();
        for (const auto& result : results) entry.found.push_back(result.endpoint().address());
        std::ranges::sort(entry.found, std::less());  // Name servers shuffle them.
        keep(entry);
    };
    if (protocol_) return resolver_.async_resolve(*protocol_, name, "", take);
    resolver_.async_resolve(name, "", take);
}

}  // namespace tandem::net
