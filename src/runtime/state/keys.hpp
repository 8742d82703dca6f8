// A shard's idempotency keys, each with its reply. None goes before its time, so a full table takes no new ones.
// Times here are served times: see ShardState::served.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/fifo.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"
#include "runtime/state/change_watcher.hpp"

namespace tandem::runtime {

// Whether it is what `drop_replies` leaves in place of a reply.
bool is_erased_reply(ByteView reply);

class Keys {
public:
    struct Use {
        InputDigest digest = 0;
        wire::Fixed64 process{};  // The hash of its name.
        std::string reply;
        KeyNumber number = 0;

        [[nodiscard]] bool had_other_input(InputDigest other) const { return digest != 0 && digest != other; }
    };

    // Null if the key is unused.
    [[nodiscard]] const Use* find(std::string_view process, KeyId key) const;
    void add(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now);
    // For an input that waited as mail, where only the low half of its key is kept.
    void set_reply(std::string_view process, wire::Fixed64 low, ByteView reply);
    [[nodiscard]] ByteView reply(std::string_view process, wire::Fixed64 low) const;
    [[nodiscard]] bool has_any_of(std::string_view process) const {
        return bytes_by_process_.contains(wire::Fixed64{hash64(process)});
    }
    // The hash of the process of each key that has this digest.
    [[nodiscard]] std::vector<wire::Fixed64> processes_that_had(InputDigest digest) const;
    // The keys themselves stay used.
    void drop_replies(wire::Fixed64 hash_of_process, bool tells_repeats);
    void expire(WallTime now);
    [[nodiscard]] bool empty() const { return oldest_first_.empty(); }
    // Why the process can be given no new key, if that is so.
    [[nodiscard]] std::optional<std::string> explain_full(std::string_view process) const;

    // The whole table closes only on the primary's logged word. Its size depends on every process's replies, so a
    // handler that is not deterministic could otherwise make the copies disagree about a neighbour's input.
    [[nodiscard]] bool should_be_closed() const;
    [[nodiscard]] bool is_closed() const { return is_closed_; }
    void set_closed(bool closed) { is_closed_ = closed; }

    [[nodiscard]] KeyNumber first_number() const { return first_number_; }
    [[nodiscard]] KeyNumber end_number() const { return first_number_ + oldest_first_.size(); }
    // Of which keys it has.
    [[nodiscard]] std::uint64_t checksum() const { return checksum_; }
    void watch_changes(ChangeWatcher* watcher) { watcher_ = watcher; }
    void watch_for_cut(ChangeWatcher* watcher) { cut_watcher_ = watcher; }
    [[nodiscard]] std::uint64_t process_hash_of(KeyNumber number) const;

    // For a split: a table of the same keys, which nobody watches.
    [[nodiscard]] Keys share() const;

    // The table is saved without its keys, and each key by itself. Loading returns how many must follow, oldest first.
    void save(Buffer& out) const;
    void save_key(KeyNumber number, Buffer& out) const;
    std::uint64_t load(wire::Reader& in);
    // Of two copies of one key it keeps the first, unless `is_truer` says so. That may first add to the second.
    using IsTruer = std::function<bool(Use& loaded, const Use& known)>;
    void load_key(wire::Reader& in, Duration postponement = {}, const IsTruer& is_truer = {});

private:
    // The low half of an id here has the process mixed in, and is enough to find a place in the table.
    struct ByLowHalf {
        using is_transparent = void;
        std::size_t operator()(wire::Fixed64 low) const { return static_cast<std::size_t>(low); }
        std::size_t operator()(KeyId id) const { return (*this)(id.low); }
        bool operator()(KeyId one, KeyId other) const { return one == other; }
        bool operator()(wire::Fixed64 low, KeyId id) const { return low == id.low; }
    };

    struct Age {
        KeyId id;
        WallTime since;
    };

    void insert(const Age& age, Use use);
    void replace_reply(Use& use, ByteView reply);
    void count(const Use& use, std::int64_t times);

    boost::unordered_flat_map<KeyId, Use, ByLowHalf, ByLowHalf> uses_;
    Fifo<Age> oldest_first_;
    KeyNumber first_number_ = 0;
    std::uint64_t checksum_ = 0;
    ChangeWatcher* watcher_ = nullptr;
    ChangeWatcher* cut_watcher_ = nullptr;
    std::int64_t bytes_ = 0;
    bool is_closed_ = false;
    boost::unordered_flat_map<wire::Fixed64, std::int64_t> bytes_by_process_;
};

}  // namespace tandem::runtime
