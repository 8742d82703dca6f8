#include "runtime/state/producers.hpp"

#include <algorithm>

#include "base/bounded_time.hpp"
#include "base/planted.hpp"
#include "protocol/notice.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

void Producers::Other::add(Reply reply) {
    reply_bytes += sizeof reply + reply.message.size();
    replies.push_back(std::move(reply));
}

void Producers::Other::drop_while(const auto& is_unwanted) {
    while (!replies.empty() && is_unwanted(replies.front())) {
        const Reply dropped = std::move(replies.front());  // A Fifo would hold on to its memory.
        reply_bytes -= sizeof dropped + dropped.message.size();
        replies.pop_front();
    }
}

bool Producers::Other::has_expired(const Reply& reply, WallTime now) const {
    const bool lasts = reply.seq == numbering.seq || is_sealed(reply.message);
    return now - reply.made > (lasts ? limits::latest_reply_age : limits::earlier_reply_age);
}

bool Producers::is_full(const Other* other) {
    return other != nullptr && other->reply_bytes >= limits::kept_reply_bytes &&
           other->replies.back().message.size() >= limits::large_reply_bytes;
}

std::size_t Producers::bytes_of(const Other& other) {
    constexpr std::size_t tree_node = 48;
    return tree_node + sizeof other + other.reply_bytes;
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

void Producers::return_to_usual_case() {
    if (!others_ || size() != 1) return;
    const auto& [producer, other] = *others_->begin();
    if (!other.disputed && other.replies.empty()) *this = Producers(producer, other.numbering);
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
    return found != other->replies.end() && found->seq == seq ? found->message : ByteView{};
}

void Producers::keep_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now) {
    if (seq > numbering(producer).seq) return;
    Other& other = move_to_others(producer);
    if (!other.replies.empty() && other.replies.back().seq >= seq) return;
    other.drop_while(
        [&](const Reply& old) { return other.has_expired(old, now) || other.reply_bytes >= limits::kept_reply_bytes; });
    other.add({seq, now, std::string(reply)});
}

void Producers::replace_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now) {
    Other* const other = find(producer);
    if (other == nullptr) return;
    const auto found = std::ranges::lower_bound(other->replies, seq, {}, &Reply::seq);
    if (found == other->replies.end() || found->seq != seq) return;
    other->reply_bytes += reply.size() - found->message.size();
    other->replies[static_cast<std::size_t>(found - other->replies.begin())] = {seq, now, std::string(reply)};
}

void Producers::drop_replies(ProducerId producer, std::uint64_t through) {
    if (Other* const other = find(producer)) other->drop_while([&](const Reply& old) { return old.seq <= through; });
}

void Producers::drop_replies(bool keeps_notices) {
    if (!others_) return;
    for (auto& [producer, other] : *others_) {
        other.reply_bytes = 0;
        for (const Reply& reply : std::exchange(other.replies, {})) {
            if (keeps_notices && is_sealed(reply.message)) other.add(reply);
        }
    }
    return_to_usual_case();
}

void Producers::expire_replies(WallTime now) {
    if (!others_) return;
    for (auto& entry : *others_) {
        Other& other = entry.second;
        other.drop_while([&](const Reply& old) { return other.has_expired(old, now); });
        if (other.replies.empty()) other.replies = {};
    }
    return_to_usual_case();
}

void Producers::postpone(Duration by) {
    if (!others_) return;
    for (auto& [producer, other] : *others_) {
        for (std::size_t reply = 0; reply < other.replies.size(); ++reply) postpone_time(other.replies[reply].made, by);
    }
}

bool Producers::has_replies() const {
    return others_ && std::ranges::any_of(*others_, [](const auto& entry) { return !entry.second.replies.empty(); });
}

void Producers::save(Buffer& out) const {
    wire::put(out, first_numbering_);
    if (first_numbering_.seq != 0) wire::put(out, first_);
    wire::put(out, others_ ? others_->size() : 0);
    if (!others_) return;
    for (const auto& [producer, other] : *others_) {
        wire::put(out, producer, other.numbering, other.disputed, other.replies.size());
        for (const Reply& reply : other.replies) wire::put(out, reply);
    }
}

void Producers::load(wire::Reader& in) {
    in.read(first_numbering_);
    if (first_numbering_.seq != 0) in.read(first_);
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        Other& other = move_to_others(in.get<ProducerId>());
        in.read(other.numbering);
        in.read(other.disputed);
        for (Reply& reply : in.get<std::vector<Reply>>()) other.add(std::move(reply));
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

void ProducerNames::add(ProducerId producer, std::string_view name) {
    if (names_.size() < limits::producer_names) names_.try_emplace(producer, name);
}

std::string_view ProducerNames::of(ProducerId producer) const {
    const auto found = names_.find(producer);
    return found == names_.end() ? std::string_view() : found->second;
}

void ProducerNames::save(Buffer& out) const {
    wire::put(out, names_.size());
    for (const auto& [producer, name] : names_) wire::put(out, producer, name);
}

void ProducerNames::load(wire::Reader& in) {
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        const auto producer = in.get<ProducerId>();
        names_.emplace(producer, in.get<ByteView>());
    }
}

}  // namespace tandem::runtime
