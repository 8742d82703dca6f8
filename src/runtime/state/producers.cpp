#include "runtime/state/producers.hpp"

#include <algorithm>
#include <utility>

#include "base/bounded_time.hpp"
#include "base/planted.hpp"
#include "protocol/notice.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

// The flags of a saved producer. The last two are from protocol 9 on, and each announces a field.
constexpr unsigned saved_as_disputed = 1;
constexpr unsigned saved_with_refusals = 2;
constexpr unsigned saved_with_open_inputs = 4;

}  // namespace

Producers::Sort Producers::Reply::sort() const {
    if (!is_sealed(message)) return plain;
    return notice_in(message, Notice::Kind::replied) ? deferred : notice;
}

bool Producers::Reply::is_large() const {
    return message.size() >= limits::large_reply_bytes && !is_sealed(message);
}

void Producers::Other::add(Reply reply) {
    count(reply, 1);
    replies.push_back(std::move(reply));
}

void Producers::Other::count(const Reply& reply, int times) {
    bytes[reply.sort()] += times * static_cast<std::int64_t>(sizeof reply + reply.message.size());
    if (reply.is_large()) large_replies += times;
}

std::size_t Producers::Other::all_bytes() const {
    return static_cast<std::size_t>(bytes[plain] + bytes[deferred] + bytes[notice]);
}

void Producers::Other::note_forgotten(const Reply& reply, Protocol protocol) {
    if (protocol < protocol_of_true_answers) return;
    forgotten_made = forgotten_through == 0 ? reply.made : std::max(forgotten_made, reply.made);
    forgotten_through = std::max(forgotten_through, reply.seq);
    if (protocol < protocol_of_0_6) return;
    forgotten_made = {};
    if (notice_in(reply.message, Notice::Kind::refused)) refused_through = std::max(refused_through, reply.seq);
}

Producers::Reply Producers::Other::take_oldest() {
    Reply oldest = std::move(replies.front());  // A Fifo would hold on to its memory.
    count(oldest, -1);
    replies.pop_front();
    return oldest;
}

void Producers::Other::forget_while(Protocol protocol, const auto& is_unwanted) {
    while (!replies.empty() && is_unwanted(replies.front())) note_forgotten(take_oldest(), protocol);
}

void Producers::Other::forget_if(Protocol protocol, const auto& is_unwanted) {
    for (Fifo<Reply> all = std::exchange(replies, {}); !all.empty(); all.pop_front()) {
        if (is_unwanted(all.front())) {
            count(all.front(), -1);
            note_forgotten(all.front(), protocol);
        } else {
            replies.push_back(std::move(all.front()));
        }
    }
}

void Producers::Other::forget_oldest(Protocol protocol, Sort sort, std::size_t down_to_bytes) {
    forget_if(protocol,
              [&](const Reply& old) { return std::cmp_greater(bytes[sort], down_to_bytes) && old.sort() == sort; });
}

WallTime Producers::Other::end_of(const Reply& reply) const {
    const bool lasts = reply.seq == numbering.seq || is_sealed(reply.message);
    return reply.made + (lasts ? limits::latest_reply_age : limits::earlier_reply_age);
}

bool Producers::is_full(const Other* other, Protocol protocol) {
    if (other == nullptr || other->all_bytes() < limits::kept_reply_bytes) return false;
    if (protocol < protocol_of_true_answers) return other->replies.back().message.size() >= limits::large_reply_bytes;
    return other->large_replies != 0 && std::cmp_greater_equal(other->bytes[plain], limits::kept_reply_bytes);
}

void Producers::make_room(ProducerId producer, Protocol protocol) {
    Other& other = move_to_others(producer);
    if (protocol < protocol_of_true_answers) return drop_replies(producer, other.numbering.seq);
    other.forget_if(protocol, [](const Reply& old) { return old.is_large(); });
    other.forget_oldest(protocol, plain, limits::kept_reply_bytes / 2);  // Or the next large one would fill it again.
}

std::size_t Producers::bytes_of(const Other& other) {
    constexpr std::size_t bookkeeping = 144;
    return bookkeeping + other.all_bytes() + (other.open ? other.open->bytes() : 0);
}

Producers::Other& Producers::move_to_others(ProducerId producer) {
    if (!others_) others_ = std::make_unique<std::map<ProducerId, Other>>();
    Other& other = (*others_)[producer];
    if (is_first(producer)) other.numbering = std::exchange(first_numbering_, {});
    return other;
}

void Producers::advance_other(ProducerId producer, InputDigest digest) {
    if (empty()) {
        first_ = producer;
        return first_numbering_.advance(digest);
    }
    Other& other = move_to_others(producer);
    other.numbering.advance(digest);
    other.disputed = false;
}

void Producers::skip_through(ProducerId producer, std::uint64_t seq) {
    advance(producer, /*digest=*/0);
    (is_first(producer) ? first_numbering_ : move_to_others(producer).numbering).seq = seq;
}

void Producers::keep_latest_digest(ProducerId producer, std::optional<std::uint64_t> acknowledged) {
    if (!acknowledged) {
        if (Other* const other = find(producer); other != nullptr && other->open) other->open->drop_digests();
        return;
    }
    Other& other = move_to_others(producer);
    if (!other.open) other.open = std::make_unique<OpenInputs>();
    other.open->add(other.numbering.seq, other.numbering.latest_digest, *acknowledged);
}

std::uint64_t Producers::acknowledged(ProducerId producer) const {
    const Other* const other = find(producer);
    return other != nullptr && other->open ? other->open->acknowledged() : 0;
}

InputDigest Producers::digest_of(ProducerId producer, std::uint64_t seq) const {
    const Numbering known = numbering(producer);
    if (seq == known.seq) return known.latest_digest;
    if (seq == 1) return known.first_digest;
    const Other* const other = find(producer);
    return other != nullptr && other->open ? other->open->digest_before_latest(known.seq - seq) : 0;
}

bool Producers::fits_usual_case() const {
    if (!others_ || size() != 1) return false;
    const Other& other = others_->begin()->second;
    return !other.disputed && other.replies.empty() && other.forgotten_through == 0 && !other.open;
}

void Producers::return_to_usual_case() {
    if (fits_usual_case()) *this = Producers(others_->begin()->first, others_->begin()->second.numbering);
}

void Producers::forget_all(std::span<const ProducerId> producers) {
    for (const ProducerId producer : producers) forget(producer);
    return_to_usual_case();
}

void Producers::forget(ProducerId producer) {
    if (producer == first_) first_numbering_ = {};
    if (others_ && others_->erase(producer) != 0 && others_->empty()) others_.reset();
}

void Producers::set_disputed(ProducerId producer, bool disputed) {
    if (disputed != is_disputed(producer)) move_to_others(producer).disputed = disputed;
}

ByteView Producers::reply(ProducerId producer, std::uint64_t seq) const {
    const Other* const other = find(producer);
    if (other == nullptr) return {};
    const auto found = std::ranges::lower_bound(other->replies, seq, {}, &Reply::seq);
    if (found != other->replies.end() && found->seq == seq) return found->message;
    if (seq <= other->refused_through) return perhaps_refused_notice();
    return seq <= other->forgotten_through ? forgotten_notice() : ByteView{};
}

std::optional<std::uint64_t> Producers::first_reply_from(ProducerId producer, std::uint64_t seq) const {
    const Other* const other = find(producer);
    if (other == nullptr) return std::nullopt;
    const auto found = std::ranges::lower_bound(other->replies, seq, {}, &Reply::seq);
    return found == other->replies.end() ? std::nullopt : std::optional(found->seq);
}

void Producers::keep_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now, Protocol protocol) {
    constexpr std::array room{limits::kept_reply_bytes, limits::kept_deferred_reply_bytes, limits::kept_notice_bytes};
    if (seq > numbering(producer).seq) return;
    Other& other = move_to_others(producer);
    if (!other.replies.empty() && other.replies.back().seq >= seq) return;
    const bool by_sort = protocol >= protocol_of_true_answers;
    other.forget_while(protocol, [&](const Reply& old) {
        return other.has_expired(old, now) || (!by_sort && other.all_bytes() >= limits::kept_reply_bytes);
    });
    other.add({seq, now, std::string(reply)});
    // Forgetting passes over them all, so it waits until there is much to forget.
    const Sort sort = other.replies.back().sort();
    if (by_sort && std::cmp_greater(other.bytes[sort], room[sort] + room[sort] / 4))
        other.forget_oldest(protocol, sort, room[sort]);
}

void Producers::replace_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now) {
    Other* const other = find(producer);
    if (other == nullptr) return;
    const auto found = std::ranges::lower_bound(other->replies, seq, {}, &Reply::seq);
    if (found == other->replies.end() || found->seq != seq) return;
    other->count(*found, -1);
    other->replies[static_cast<std::size_t>(found - other->replies.begin())] = {seq, now, std::string(reply)};
    other->count(*found, 1);
}

void Producers::drop_replies(ProducerId producer, std::uint64_t through) {
    Other* const other = find(producer);
    if (other == nullptr) return;
    while (!other->replies.empty() && other->replies.front().seq <= through) other->take_oldest();
}

void Producers::drop_replies(bool keeps_notices) {
    if (!others_) return;
    for (auto& [producer, other] : *others_) {
        const Other before = std::exchange(other, {other.numbering, other.disputed});
        for (const Reply& reply : before.replies) {
            if (keeps_notices && is_sealed(reply.message)) other.add(reply);
        }
    }
    return_to_usual_case();
}

void Producers::forget_replies(Protocol protocol) {
    if (protocol < protocol_of_0_6 || !others_) return drop_replies();
    for (auto& [producer, other] : *others_) other.forget_if(protocol, [](const Reply& /*reply*/) { return true; });
}

void Producers::expire_replies(WallTime now, Protocol protocol) {
    if (!others_) return;
    for (auto& entry : *others_) {
        Other& other = entry.second;
        other.forget_while(protocol, [&](const Reply& old) { return other.has_expired(old, now); });
        if (protocol >= protocol_of_0_6) {
            other.forgotten_made = {};
        } else if (now - other.forgotten_made > limits::latest_reply_age) {
            other.forgotten_through = 0;
        }
        if (other.replies.empty()) other.replies = {};
    }
    return_to_usual_case();
}

void Producers::postpone(Duration by) {
    if (!others_) return;
    for (auto& [producer, other] : *others_) {
        for (std::size_t reply = 0; reply < other.replies.size(); ++reply) postpone_time(other.replies[reply].made, by);
        if (other.forgotten_made != WallTime{}) postpone_time(other.forgotten_made, by);
    }
}

bool Producers::has_replies() const {
    return others_ && std::ranges::any_of(*others_, [](const auto& entry) { return entry.second.has_replies(); });
}

WallTime Producers::next_expiry() const {
    WallTime next = WallTime::max();
    if (!others_) return next;
    for (const auto& [producer, other] : *others_) {
        if (other.forgotten_through != 0 && other.forgotten_made != WallTime{}) return {};
        if (!other.replies.empty()) next = std::min(next, other.end_of(other.replies.front()));
    }
    return next;
}

void Producers::save(Buffer& out) const {
    wire::put(out, first_numbering_);
    if (first_numbering_.seq != 0) wire::put(out, first_);
    wire::put(out, others_ ? others_->size() : 0);
    if (!others_) return;
    for (const auto& [producer, other] : *others_) {
        const unsigned flags = (other.disputed ? saved_as_disputed : 0U) |
                               (other.refused_through != 0 ? saved_with_refusals : 0U) |
                               (other.open ? saved_with_open_inputs : 0U);
        wire::put(out, producer, other.numbering, flags);
        if (other.refused_through != 0) wire::put(out, other.refused_through);
        if (other.open) other.open->save(out);
        wire::put(out, other.replies.size() + (other.forgotten_through != 0 ? 1 : 0));
        if (other.forgotten_through != 0)
            wire::put(out, other.forgotten_through, other.forgotten_made, forgotten_notice());
        for (const Reply& reply : other.replies) wire::put(out, reply);
    }
}

void Producers::load(wire::Reader& in) {
    in.read(first_numbering_);
    if (first_numbering_.seq != 0) in.read(first_);
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        Other& other = move_to_others(in.get<ProducerId>());
        in.read(other.numbering);
        const auto flags = in.get<unsigned>();
        other.disputed = (flags & saved_as_disputed) != 0;
        if ((flags & saved_with_refusals) != 0) in.read(other.refused_through);
        if ((flags & saved_with_open_inputs) != 0) (other.open = std::make_unique<OpenInputs>())->load(in);
        for (Reply& reply : in.get<std::vector<Reply>>()) {
            if (reply.message == forgotten_notice()) {
                other.forgotten_through = reply.seq;
                other.forgotten_made = reply.made;
            } else {
                other.add(std::move(reply));
            }
        }
    }
    if (TANDEM_PLANTED("producers-not-in-snapshot")) *this = {};
}

void Producers::load_format_2(wire::Reader& in, WallTime now) {
    in.read(first_numbering_.seq);
    if (first_numbering_.seq != 0) in.read(first_);
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        Other& other = move_to_others(in.get<ProducerId>());
        in.read(other.numbering.seq);
        if (auto reply = in.get<std::string>(); !reply.empty()) other.add({other.numbering.seq, now, std::move(reply)});
    }
}

}  // namespace tandem::runtime
