// A shard's idempotency keys, each with its reply. None goes before its time, so a full table takes no new ones.
// Nearly all of it lies on disk (journal/idempotency-keys.md). Times here are served times: see ShardState::served.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/version.hpp"
#include "runtime/state/key_index.hpp"
#include "runtime/state/key_pages.hpp"

namespace tandem::runtime {

class Keys {
public:
    // It must outlive this.
    void use(Spill& spill) { pages_.use(spill); }

    [[nodiscard]] std::optional<Key> find(std::string_view process, KeyId key) const;
    [[nodiscard]] bool contains(std::string_view process, KeyId key) const { return find(process, key).has_value(); }
    // It does nothing if the key is used already.
    void add(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now);
    // The same for an input's key, which must be new.
    void add_for_input(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now,
                       Protocol protocol);
    // For an input that waited as mail, where only the low half of its key is kept.
    void set_reply(std::string_view process, wire::Fixed64 low, ByteView reply);
    // Valid until it is next called.
    [[nodiscard]] ByteView reply(std::string_view process, wire::Fixed64 low) const;
    // These two know only of unplaced keys, as those of commands and erasures are.
    [[nodiscard]] bool has_any_of(std::string_view process) const {
        return bytes_by_process_.contains(wire::Fixed64{hash64(process)});
    }
    // The hash of the process of each key that has this digest.
    [[nodiscard]] std::vector<wire::Fixed64> processes_that_had(InputDigest digest) const;
    // The keys themselves stay used.
    void drop_replies(wire::Fixed64 hash_of_process, bool tells_repeats);
    void expire(WallTime now);
    [[nodiscard]] bool empty() const { return pages_.empty(); }
    // Why the process can be given no new key, if that is so.
    [[nodiscard]] std::optional<std::string> explain_full(std::string_view process, Protocol protocol) const;

    // The whole table closes only on the primary's logged word. Its size depends on every process's replies, so a
    // handler that is not deterministic could otherwise make the copies disagree about a neighbour's input.
    [[nodiscard]] bool should_be_closed(Protocol protocol, std::uint64_t most_bytes) const;
    [[nodiscard]] bool is_closed() const { return is_closed_; }
    void set_closed(bool closed) { is_closed_ = closed; }

    [[nodiscard]] const KeyPages& pages() const { return pages_; }
    [[nodiscard]] KeyNumber first_number() const { return pages_.first(); }
    [[nodiscard]] KeyNumber end_number() const { return pages_.end(); }
    [[nodiscard]] std::size_t index_bytes() const { return index_.bytes_in_memory(); }
    // Of which unplaced keys it has.
    [[nodiscard]] std::uint64_t checksum() const { return checksum_; }
    void watch_changes(ChangeWatcher* watcher) { watcher_ = watcher; }

    // For a split: returns a table, which nobody watches, of the keys in that range and the unplaced ones.
    // This keeps the latter too, and those below the range.
    [[nodiscard]] Keys divide(Range range);
    // As in KeyPages.
    void begin_tidying() { pages_.begin_tidying(); }
    bool tidy_piece(std::size_t bytes) { return pages_.tidy_piece(bytes); }

    // The table is saved without its keys, and each key by itself. Loading returns how many must be appended.
    void save(Buffer& out) const;
    std::uint64_t load(wire::Reader& in);
    void append(Key key);
    // For a restore. Of two copies of one key it keeps the first, unless `is_truer` says so. That may first add to the
    // second.
    using IsTruer = std::function<bool(Key& loaded, const Key& known)>;
    void absorb(Key loaded, const IsTruer& is_truer);

private:
    // With no high half, the latest that has the low one.
    [[nodiscard]] std::optional<KeyNumber> number_of(wire::Fixed64 low, std::optional<wire::Fixed64> high) const;
    // As `alter` leaves it, for the caller to put back.
    Key altered(KeyNumber number, const auto& alter);
    void note_reply(wire::Fixed64 low, KeyNumber number, bool is_awaited);
    void count(const Key& key, std::int64_t times);

    KeyPages pages_;
    KeyIndex index_;
    ChangeWatcher* watcher_ = nullptr;
    bool is_closed_ = false;
    bool has_had_placed_ = false;  // Since it was last empty.
    mutable std::string reply_;
    // By their low halves, those whose replies have been deferred. Each sweep reads them, and one event may answer all.
    boost::unordered_flat_map<wire::Fixed64, KeyNumber> awaited_;

    // Of the unplaced keys.
    std::uint64_t checksum_ = 0;
    std::int64_t bytes_ = 0;
    boost::unordered_flat_map<wire::Fixed64, std::int64_t> bytes_by_process_;
};

}  // namespace tandem::runtime
