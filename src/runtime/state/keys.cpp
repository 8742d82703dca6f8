#include "runtime/state/keys.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/protocol_11.hpp"
#include "protocol/notice.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

wire::Fixed64 mix(std::string_view process, wire::Fixed64 low) {
    return wire::Fixed64{hash64(process, static_cast<std::uint64_t>(low))};
}

Key make_key(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now) {
    return {{mix(process, key.low), key.high}, now, digest, wire::Fixed64{hash64(process)}, std::string(reply)};
}

}  // namespace

std::optional<KeyNumber> Keys::number_of(wire::Fixed64 low, std::optional<wire::Fixed64> high) const {
    const auto awaited = high ? awaited_.end() : awaited_.find(low);
    for (const KeyNumber number : awaited != awaited_.end() ? KeyIndex::Candidates{awaited->second}
                                                            : index_.candidates(static_cast<std::uint64_t>(low))) {
        if (number < first_number()) break;
        const Key& key = pages_.at(number);
        if (!key.has_left && key.id == KeyId{low, high.value_or(key.id.high)}) return number;
    }
    return std::nullopt;
}

std::optional<Key> Keys::find(std::string_view process, KeyId key) const {
    const std::optional<KeyNumber> number = number_of(mix(process, key.low), key.high);
    return number ? std::optional(pages_.at(*number)) : std::nullopt;
}

ByteView Keys::reply(std::string_view process, wire::Fixed64 low) const {
    const std::optional<KeyNumber> number = number_of(mix(process, low), std::nullopt);
    if (!number) return {};
    return reply_ = pages_.at(*number).reply;
}

void Keys::add(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now) {
    if (!contains(process, key)) append(make_key(process, key, digest, reply, now));
}

void Keys::add_for_input(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now,
                         Protocol protocol) {
    Key made = make_key(process, key, digest, reply, now);
    if (protocol >= since::placed_keys) made.point = point_of(process);
    append(std::move(made));
}

void Keys::append(Key key) {
    if (!key.has_left) {
        const auto microseconds = static_cast<std::uint64_t>(key.since.time_since_epoch().count());
        index_.add(static_cast<std::uint64_t>(key.id.low), end_number(), microseconds, pages_.spill());
    }
    has_had_placed_ |= key.point.has_value();
    count(key, 1);
    const wire::Fixed64 low = key.id.low;
    const bool is_awaited = notice_in(key.reply, Notice::Kind::awaited).has_value();
    pages_.push_back(std::move(key));
    note_reply(low, end_number() - 1, is_awaited);
}

void Keys::note_reply(wire::Fixed64 low, KeyNumber number, bool is_awaited) {
    constexpr std::size_t most_awaited = std::size_t{1} << 18U;  // Further ones are only slower.
    if (!awaited_.empty()) awaited_.erase(low);
    if (!is_awaited || awaited_.size() >= most_awaited) return;
    awaited_.emplace(low, number);
    pages_.keep_at_hand(number);
}

void Keys::count(const Key& key, std::int64_t times) {
    constexpr std::int64_t bookkeeping = 128;
    if (!key.is_unplaced()) return;
    checksum_ ^= static_cast<std::uint64_t>(key.id.low);
    const std::int64_t change = times * (bookkeeping + std::ssize(key.reply));
    bytes_ += change;
    std::int64_t& of_process = bytes_by_process_[key.process];
    of_process += change;
    if (of_process == 0) bytes_by_process_.erase(key.process);
}

Key Keys::altered(KeyNumber number, const auto& alter) {
    if (watcher_ != nullptr) watcher_->before_key_changes(number);
    Key key = pages_.at(number);
    count(key, -1);
    alter(key);
    count(key, 1);
    return key;
}

void Keys::set_reply(std::string_view process, wire::Fixed64 low, ByteView reply) {
    const wire::Fixed64 mixed = mix(process, low);
    const std::optional<KeyNumber> number = number_of(mixed, std::nullopt);
    if (!number) return;
    pages_.replace_reply(*number, altered(*number, [&](Key& key) { std::string(reply).swap(key.reply); }));
    note_reply(mixed, *number, notice_in(reply, Notice::Kind::awaited).has_value());
}

std::vector<wire::Fixed64> Keys::processes_that_had(InputDigest digest) const {
    std::vector<wire::Fixed64> processes;
    for (const KeyNumber number : pages_.unplaced(std::nullopt)) {
        if (const Key& key = pages_.at(number); key.digest == digest) processes.push_back(key.process);
    }
    return processes;
}

void Keys::drop_replies(wire::Fixed64 hash_of_process, bool tells_repeats) {
    if (has_had_placed_) {
        if (watcher_ != nullptr) watcher_->before_key_changes(first_number());
        pages_.erase_replies(hash_of_process, tells_repeats);
    }
    if (!bytes_by_process_.contains(hash_of_process)) return;
    for (const KeyNumber number : pages_.unplaced(hash_of_process)) {
        if (!pages_.at(number).reply.empty())
            pages_.replace(number, altered(number, [&](Key& key) { key.erase_reply(tells_repeats); }));
    }
}

void Keys::expire(WallTime now) {
    pages_.drop_older(now - limits::key_age, [&](const Key& key) { count(key, -1); });
    index_.forget_below(first_number());
    boost::unordered::erase_if(awaited_, [&](const auto& each) { return each.second < first_number(); });
    if (awaited_.empty()) awaited_.rehash(0);
    has_had_placed_ &= !empty();
    std::string().swap(reply_);
}

std::optional<std::string> Keys::explain_full(std::string_view process, Protocol protocol) const {
    const auto explain = [](std::string_view whose, std::string_view amount) {
        return fmt::format(
            "{} keeps {} of idempotency keys and their replies, and takes no new key until some are a day old: "
            "number the inputs with Tandem-Producer and Tandem-Seq instead",
            whose, amount);
    };
    const auto in_mib = [](std::size_t limit) { return fmt::format("{} MiB", limit / limits::mib); };
    if (protocol >= since::placed_keys)
        return is_closed_ ? std::optional(explain("the process's shard", "the most that it can")) : std::nullopt;
    const auto own = bytes_by_process_.find(wire::Fixed64{hash64(process)});
    if (own != bytes_by_process_.end() && std::cmp_greater_equal(own->second, limits::key_bytes_of_process))
        return explain(process, in_mib(limits::key_bytes_of_process));
    if (!is_closed_) return std::nullopt;
    return explain("the process's shard", in_mib(limits::key_bytes_of_shard));
}

bool Keys::should_be_closed(Protocol protocol, std::uint64_t most_bytes) const {
    return protocol >= since::placed_keys ? pages_.bytes() >= most_bytes
                                          : std::cmp_greater_equal(bytes_, limits::key_bytes_of_shard);
}

Keys Keys::divide(Range range) {
    Keys half = *this;
    half.watcher_ = nullptr;
    if (!has_had_placed_) return half;
    if (watcher_ != nullptr) watcher_->before_key_changes(first_number());
    half.pages_.keep_only(range);
    pages_.keep_only({0, range.from});
    return half;
}

void Keys::save(Buffer& out) const {
    wire::put(out, is_closed_, first_number(), end_number() - first_number());
}

std::uint64_t Keys::load(wire::Reader& in) {
    in.read(is_closed_);
    pages_.begin_at(in.get<KeyNumber>());
    return in.varint();
}

void Keys::absorb(Key loaded, const IsTruer& is_truer) {
    const std::optional<KeyNumber> number = number_of(loaded.id.low, loaded.id.high);
    if (!number) return append(std::move(loaded));
    if (!is_truer(loaded, pages_.at(*number))) return;
    const auto take_loaded = [&](Key& known) {
        known.since = loaded.since;
        known.digest = loaded.digest;
        known.reply.swap(loaded.reply);
    };
    pages_.replace(*number, altered(*number, take_loaded));
}

}  // namespace tandem::runtime
