// Where the other boxes are. A host name is looked up in the background and the answer is kept, so no call waits for a
// name server, and one that falls silent changes nothing.
#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/os/worker.hpp"
#include "io/config/box_config.hpp"

namespace tandem::net {

// For the context's thread. Stop that thread before destroying this.
class AddressBook {
public:
    using Address = boost::asio::ip::address;

    // Names are looked up for that version of IP, or for both. The answers outlast the program in `kept`, unless that
    // is empty.
    AddressBook(boost::asio::io_context& io, std::optional<boost::asio::ip::tcp> protocol,
                std::filesystem::path kept = {})
        : resolver_(io), protocol_(protocol), kept_(std::move(kept)) {}

    void set(BoxId box, const BoxAddress& address);
    // A box calls from the address that it listens on, so this serves until its name has been looked up.
    void on_call_from(BoxId box, const Address& source);
    // The box may have moved, so its name is looked up again, and the next of its addresses is tried.
    void on_failed_call(BoxId box);

    [[nodiscard]] const BoxAddress& given(BoxId box) { return entries_[box].given; }
    // Empty while the first lookup is under way. Throws CallFailed if there is none.
    [[nodiscard]] std::optional<Address> find(BoxId box);

private:
    struct Entry {
        BoxAddress given;
        std::vector<Address> found;
        std::size_t failed_calls = 0;
        bool looking = false;
        Instant next_lookup;
        std::string lookup_error;
    };

    void look_up(Entry& entry);
    void recall(Entry& entry) const;
    void keep(const Entry& entry);

    boost::asio::ip::tcp::resolver resolver_;
    std::optional<boost::asio::ip::tcp> protocol_;
    std::map<BoxId, Entry> entries_;
    std::filesystem::path kept_;
    std::optional<os::Worker> keeper_;  // So that no call waits for the disk.
};

}  // namespace tandem::net
