#include "runtime/state/keys.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/bounded_time.hpp"
#include "protocol/notice.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

wire::Fixed64 mix(std::string_view process, wire::Fixed64 low) {
    return wire::Fixed64{hash64(process, static_cast<std::uint64_t>(low))};
}

ByteView erased_refusal() {
    static const std::string sealed = seal(Notice{Notice::Kind::refused, "the reason was erased with the process"});
    return sealed;
}

}  // namespace

bool is_erased_reply(ByteView reply) {
    return reply == forgotten_notice() || reply == erased_refusal();
}

const Keys::Use* Keys::find(std::string_view process, KeyId key) const {
    const auto found = uses_.find(KeyId{mix(process, key.low), key.high});
    return found == uses_.end() ? nullptr : &found->second;
}

void Keys::add(std::string_view process, KeyId key, InputDigest digest, ByteView reply, WallTime now) {
    insert({{mix(process, key.low), key.high}, now}, {digest, wire::Fixed64{hash64(process)}, std::string(reply)});
}

void Keys::insert(const Age& age, Use use) {
    use.number = end_number();
    const auto [added, is_new] = uses_.emplace(age.id, std::move(use));
    if (!is_new) return;
    oldest_first_.push_back(age);
    checksum_ ^= static_cast<std::uint64_t>(age.id.low);
    count(added->second, 1);
}

void Keys::count(const Use& use, std::int64_t times) {
    constexpr std::int64_t bookkeeping = 128;
    const std::int64_t change = times * (bookkeeping + std::ssize(use.reply));
    bytes_ += change;
    std::int64_t& of_process = bytes_by_process_[use.process];
    of_process += change;
    if (of_process == 0) bytes_by_process_.erase(use.process);
}

void Keys::set_reply(std::string_view process, wire::Fixed64 low, ByteView reply) {
    const auto found = uses_.find(mix(process, low));
    if (found != uses_.end()) replace_reply(found->second, reply);
}

std::vector<wire::Fixed64> Keys::processes_that_had(InputDigest digest) const {
    std::vector<wire::Fixed64> processes;
    for (const auto& [id, use] : uses_) {
        if (use.digest == digest) processes.push_back(use.process);
    }
    return processes;
}

void Keys::drop_replies(wire::Fixed64 hash_of_process, bool tells_repeats) {
    if (!bytes_by_process_.contains(hash_of_process)) return;
    for (auto& [id, use] : uses_) {
        if (use.process != hash_of_process || use.reply.empty()) continue;
        if (!tells_repeats || use.digest == 0) {  // What an erasure notes for itself has no digest.
            replace_reply(use, {});
        } else if (notice_in(use.reply, Notice::Kind::refused)) {
            replace_reply(use, erased_refusal());
        } else {
            replace_reply(use, forgotten_notice());
        }
    }
}

void Keys::replace_reply(Use& use, ByteView reply) {
    if (watcher_ != nullptr) watcher_->before_key_changes(use.number);
    if (cut_watcher_ != nullptr) cut_watcher_->before_key_changes(use.number);
    count(use, -1);
    std::string(reply).swap(use.reply);
    count(use, 1);
}

ByteView Keys::reply(std::string_view process, wire::Fixed64 low) const {
    const auto found = uses_.find(mix(process, low));
    return found == uses_.end() ? ByteView{} : found->second.reply;
}

void Keys::expire(WallTime now) {
    while (!empty() && now - oldest_first_.front().since > limits::key_age) {
        if (watcher_ != nullptr) watcher_->before_key_expires(first_number_);
        if (cut_watcher_ != nullptr) cut_watcher_->before_key_expires(first_number_);
        const auto found = uses_.find(oldest_first_.front().id);
        count(found->second, -1);
        checksum_ ^= static_cast<std::uint64_t>(found->first.low);
        uses_.erase(found);
        oldest_first_.pop_front();
        ++first_number_;
    }
    if (empty()) uses_ = decltype(uses_)();  // Gives its memory back.
}

std::optional<std::string> Keys::explain_full(std::string_view process) const {
    const auto explain = [](std::string_view whose, std::size_t limit) {
        return fmt::format(
            "{} keeps {} MiB of idempotency keys and their replies, and takes no new key until some are a day old: "
            "number the inputs with Tandem-Producer and Tandem-Seq instead",
            whose, limit / limits::mib);
    };
    const auto own = bytes_by_process_.find(wire::Fixed64{hash64(process)});
    if (own != bytes_by_process_.end() && std::cmp_greater_equal(own->second, limits::key_bytes_of_process)) {
        return explain(process, limits::key_bytes_of_process);
    }
    if (!is_closed_) return std::nullopt;
    return explain("the process's shard", limits::key_bytes_of_shard);
}

bool Keys::should_be_closed() const {
    return std::cmp_greater_equal(bytes_, limits::key_bytes_of_shard);
}

std::uint64_t Keys::process_hash_of(KeyNumber number) const {
    return static_cast<std::uint64_t>(uses_.at(oldest_first_[number - first_number_].id).process);
}

Keys Keys::share() const {
    Keys keys = *this;
    keys.watcher_ = keys.cut_watcher_ = nullptr;
    return keys;
}

void Keys::save(Buffer& out) const {
    wire::put(out, is_closed_, first_number_, oldest_first_.size());
}

void Keys::save_key(KeyNumber number, Buffer& out) const {
    const Age& age = oldest_first_[number - first_number_];
    const Use& use = uses_.at(age.id);
    wire::put(out, age, use.digest, use.process, use.reply);
}

std::uint64_t Keys::load(wire::Reader& in) {
    in.read(is_closed_);
    in.read(first_number_);
    return in.varint();
}

void Keys::load_key(wire::Reader& in, Duration postponement, const IsTruer& is_truer) {
    auto age = in.get<Age>();
    postpone_time(age.since, postponement);
    Use loaded{in.get<InputDigest>(), in.get<wire::Fixed64>(), in.get<std::string>()};
    const auto known = is_truer ? uses_.find(age.id) : uses_.end();
    if (known == uses_.end()) return insert(age, std::move(loaded));
    if (!is_truer(loaded, known->second)) return;
    replace_reply(known->second, loaded.reply);
    known->second.digest = loaded.digest;
    oldest_first_[known->second.number - first_number_].since = age.since;
}

}  // namespace tandem::runtime
