#include "runtime/state/producers.hpp"

#include <algorithm>
#include <utility>

#include "base/bounded_time.hpp"
#include "base/planted.hpp"
#include "protocol/notice.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

// The flags of a saved producer.
constexpr unsigned saved_as_disputed = 1;
constexpr unsigned saved_with_refusals = 2;
constexpr unsigned saved_with_open_inputs = 4;
constexpr unsigned saved_with_limits = 8;
constexpr unsigned saved_with_caller = 16;
constexpr unsigned saved_with_tenure = 32;
constexpr unsigned saved_with_erasure = 64;
constexpr unsigned saved_with_owner = 128;
// The first producer has no flags. These lie above its first digest, where they take no further byte.
constexpr std::uint64_t first_saved_with_limits = std::uint64_t{1} << 32U;
constexpr std::uint64_t first_saved_with_owner = std::uint64_t{1} << 33U;
constexpr std::uint64_t saved_with_brief_list = std::uint64_t{1} << 34U;
// The flags of one in that list.
constexpr unsigned brief_with_new_owner = 1;  // It differs from that of the one before.
constexpr unsigned brief_with_open_input = 2;
constexpr unsigned brief_with_two_digests = 4;
constexpr unsigned brief_with_forgotten = 8;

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

void Producers::Other::note_forgotten(const Reply& reply) {
    forgotten_through = std::max(forgotten_through, reply.seq);
    forgotten_made = {};
    if (notice_in(reply.message, Notice::Kind::refused)) refused_through = std::max(refused_through, reply.seq);
}

Producers::Reply Producers::Other::take_oldest() {
    Reply oldest = std::move(replies.front());  // A Fifo would hold on to its memory.
    count(oldest, -1);
    replies.pop_front();
    return oldest;
}

void Producers::Other::forget_while(const auto& is_unwanted) {
    while (!replies.empty() && is_unwanted(replies.front())) note_forgotten(take_oldest());
}

void Producers::Other::forget_if(const auto& is_unwanted) {
    for (Fifo<Reply> all = std::exchange(replies, {}); !all.empty(); all.pop_front()) {
        if (is_unwanted(all.front())) {
            count(all.front(), -1);
            note_forgotten(all.front());
        } else {
            replies.push_back(std::move(all.front()));
        }
    }
}

void Producers::Other::forget_oldest(Sort sort, std::size_t down_to_bytes) {
    forget_if([&](const Reply& old) { return std::cmp_greater(bytes[sort], down_to_bytes) && old.sort() == sort; });
}

WallTime Producers::Other::end_of(const Reply& reply) const {
    const bool lasts = reply.seq == numbering.seq || is_sealed(reply.message);
    return reply.made + (lasts ? limits::latest_reply_age : limits::earlier_reply_age);
}

bool Producers::is_full(const Other* other) {
    if (other == nullptr || other->all_bytes() < limits::kept_reply_bytes) return false;
    return other->large_replies != 0 && std::cmp_greater_equal(other->bytes[plain], limits::kept_reply_bytes);
}

void Producers::make_room(ProducerId producer) {
    Other& other = move_to_others(producer);
    other.forget_if([](const Reply& old) { return old.is_large(); });
    other.forget_oldest(plain, limits::kept_reply_bytes / 2);  // Or the next large one would fill it again.
}

std::size_t Producers::bytes_of(const Other& other) {
    constexpr std::size_t bookkeeping = 144;
    return bookkeeping + other.limits.size() + other.all_bytes() + (other.open ? other.open->bytes() : 0) +
           (other.tenure ? sizeof(Tenure) + other.tenure->takeovers.size() * sizeof(Tenure::Takeover) : 0);
}

Producers::Other& Producers::move_to_others(ProducerId producer) {
    if (!others_) others_ = std::make_unique<std::map<ProducerId, Other>>();
    Other& other = (*others_)[producer];
    if (is_first(producer)) {
        other.numbering = std::exchange(first_numbering_, {});
        other.has_limits = std::exchange(first_has_limits_, false);
        other.owner = std::exchange(first_owner_, OwnerId::nobody);
    }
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
    if (other == nullptr) return 0;
    const InputDigest open = other->open ? other->open->digest_before_latest(known.seq - seq) : 0;
    return open == 0 && other->tenure ? other->tenure->digest_of(seq) : open;
}

bool Producers::fits_usual_case() const {
    if (!others_ || size() != 1) return false;
    const Other& other = others_->begin()->second;
    return !other.disputed && other.replies.empty() && other.forgotten_through == 0 && !other.open &&
           other.limits.empty() && other.erased_through == 0;
}

void Producers::return_to_usual_case() {
    if (!fits_usual_case()) return;
    const bool has_limits = others_->begin()->second.has_limits;
    const OwnerId owner = others_->begin()->second.owner;
    *this = Producers(others_->begin()->first, others_->begin()->second.numbering);
    first_has_limits_ = has_limits;
    first_owner_ = owner;
}

void Producers::forget_all(std::span<const ProducerId> producers) {
    for (const ProducerId producer : producers) forget(producer);
    return_to_usual_case();
}

void Producers::note_erasure() {
    if (is_first(first_)) move_to_others(first_);
    if (!others_) return;
    for (auto& [producer, other] : *others_) other.erased_through = other.numbering.seq;
}

std::vector<ErasedNumbering> Producers::erased_numberings() const {
    std::vector<ErasedNumbering> erased;
    if (!others_) return erased;
    for (const auto& [producer, other] : *others_) {
        if (other.erased_through != 0) erased.push_back({producer, other.erased_through, other.numbering.first_digest});
    }
    return erased;
}

void Producers::put_back(const ErasedNumbering& erased) {
    if (numbering(erased.producer).seq >= erased.seq) return;
    forget(erased.producer);
    skip_through(erased.producer, erased.seq);
    Other& other = move_to_others(erased.producer);
    other.numbering.first_digest = erased.first_digest;
    if (erased.seq == 1) other.numbering.latest_digest = erased.first_digest;
    other.erased_through = erased.seq;
}

void Producers::forget(ProducerId producer) {
    if (producer == first_) {
        first_numbering_ = {};
        first_has_limits_ = false;
        first_owner_ = OwnerId::nobody;
    }
    if (others_ && others_->erase(producer) != 0 && others_->empty()) others_.reset();
}

void Producers::set_other_owner(ProducerId producer, OwnerId owner) {
    Other& other = move_to_others(producer);
    if (std::exchange(other.owner, owner) == owner) return;
    other.has_limits = false;
    other.limits.clear();
    other.tenure.reset();
    if (other.replies_for == 0 || OwnerId{digest_from(other.replies_for)} == owner) return;
    other.replies_for = static_cast<std::uint64_t>(owner);
    other.replies_for_since = other.numbering.seq;
}

std::optional<ByteView> Producers::limits(ProducerId producer) const {
    if (is_first(producer)) return first_has_limits_ ? std::optional(ByteView()) : std::nullopt;
    const Other* const other = find(producer);
    return other != nullptr && other->has_limits ? std::optional<ByteView>(other->limits) : std::nullopt;
}

void Producers::set_other_limits(ProducerId producer, ByteView limits) {
    Other& other = move_to_others(producer);
    other.has_limits = true;
    if (other.limits != limits) other.limits = limits;
    if (limits.empty()) other.tenure.reset();
}

const Tenure* Producers::find_tenure(ProducerId producer) const {
    const Other* const other = find(producer);
    return other == nullptr ? nullptr : other->tenure.get();
}

Tenure& Producers::tenure(ProducerId producer) {
    std::unique_ptr<Tenure>& tenure = move_to_others(producer).tenure;
    if (!tenure) tenure = std::make_unique<Tenure>();
    return *tenure;
}

void Producers::note_replied_to(ProducerId producer, ByteView caller) {
    Other& other = move_to_others(producer);
    const std::uint64_t hash = hash64(caller);
    const std::uint64_t before = std::exchange(other.replies_for, hash);
    if (before != 0 && before != hash) other.replies_for_since = other.numbering.seq;
}

ByteView Producers::reply_for(ProducerId producer, std::uint64_t seq, OwnerId caller) const {
    const ByteView kept = reply(producer, seq);
    if (kept.empty() || kept == perhaps_refused_notice()) return kept;
    const Other& other = *find(producer);
    if (other.replies_for == 0 || (OwnerId{digest_from(other.replies_for)} == caller && seq >= other.replies_for_since))
        return kept;
    return notice_in(kept, Notice::Kind::refused) ? perhaps_refused_notice() : forgotten_notice();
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

void Producers::keep_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now) {
    constexpr std::array room{limits::kept_reply_bytes, limits::kept_deferred_reply_bytes, limits::kept_notice_bytes};
    if (seq > numbering(producer).seq) return;
    Other& other = move_to_others(producer);
    if (!other.replies.empty() && other.replies.back().seq >= seq) return;
    other.forget_while([&](const Reply& old) { return other.has_expired(old, now); });
    other.add({seq, now, std::string(reply)});
    // Forgetting passes over them all, so it waits until there is much to forget.
    const Sort sort = other.replies.back().sort();
    if (std::cmp_greater(other.bytes[sort], room[sort] + room[sort] / 4)) other.forget_oldest(sort, room[sort]);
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

void Producers::forget_replies() {
    if (!others_) return;
    for (auto& [producer, other] : *others_) other.forget_if([](const Reply& /*reply*/) { return true; });
}

void Producers::expire_replies(WallTime now) {
    if (!others_) return;
    for (auto& entry : *others_) {
        Other& other = entry.second;
        other.forget_while([&](const Reply& old) { return other.has_expired(old, now); });
        other.forgotten_made = {};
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

bool Producers::Other::is_brief() const {
    return owner != OwnerId::nobody && !disputed && !has_limits && replies.empty() && refused_through == 0 &&
           erased_through == 0 && forgotten_made == WallTime{} && !tenure && replies_for == 0 &&
           (!open || open->has_only(numbering.seq, numbering.latest_digest));
}

// A pool of clients leaves one for each, so these are most of what a meter at rest takes.
void Producers::save_brief(Buffer& out, std::size_t count) const {
    wire::put(out, count);
    OwnerId owner = first_owner_;
    for (const auto& [producer, other] : *others_) {
        if (!other.is_brief()) continue;
        const auto& [seq, first_digest, latest_digest] = other.numbering;
        const bool has_new_owner = std::exchange(owner, other.owner) != other.owner;
        const unsigned flags = (has_new_owner ? brief_with_new_owner : 0U) | (other.open ? brief_with_open_input : 0U) |
                               (first_digest != latest_digest ? brief_with_two_digests : 0U) |
                               (other.forgotten_through != 0 ? brief_with_forgotten : 0U);
        wire::put(out, producer, seq, flags, latest_digest);
        if (first_digest != latest_digest) wire::put(out, first_digest);
        if (has_new_owner) wire::put(out, owner);
        if (other.forgotten_through != 0) wire::put(out, other.forgotten_through);
    }
}

void Producers::load_brief(wire::Reader& in) {
    OwnerId owner = first_owner_;
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        Other& other = move_to_others(in.get<ProducerId>());
        auto& [seq, first_digest, latest_digest] = other.numbering;
        in.read(seq);
        const auto flags = in.get<unsigned>();
        in.read(latest_digest);
        first_digest = (flags & brief_with_two_digests) != 0 ? in.get<InputDigest>() : latest_digest;
        if ((flags & brief_with_new_owner) != 0) in.read(owner);
        other.owner = owner;
        if ((flags & brief_with_forgotten) != 0) in.read(other.forgotten_through);
        if ((flags & brief_with_open_input) != 0)
            (other.open = std::make_unique<OpenInputs>())->add(seq, latest_digest, seq - 1);
    }
}

void Producers::save(Buffer& out) const {
    const std::size_t brief =
        others_ ? std::ranges::count_if(*others_, [](const auto& entry) { return entry.second.is_brief(); }) : 0;
    const auto& [seq, first_digest, latest_digest] = first_numbering_;
    const bool has_owner = first_owner_ != OwnerId::nobody;
    const std::uint64_t marks = (first_has_limits_ ? first_saved_with_limits : 0) |
                                (has_owner ? first_saved_with_owner : 0) | (brief != 0 ? saved_with_brief_list : 0);
    wire::put(out, seq, first_digest | marks, latest_digest);
    if (has_owner) wire::put(out, first_owner_);
    if (first_numbering_.seq != 0) wire::put(out, first_);
    if (brief != 0) save_brief(out, brief);
    wire::put(out, others_ ? others_->size() - brief : 0);
    if (!others_) return;
    for (const auto& [producer, other] : *others_) {
        if (other.is_brief()) continue;
        const unsigned flags =
            (other.disputed ? saved_as_disputed : 0U) | (other.refused_through != 0 ? saved_with_refusals : 0U) |
            (other.open ? saved_with_open_inputs : 0U) | (other.has_limits ? saved_with_limits : 0U) |
            (other.replies_for != 0 ? saved_with_caller : 0U) | (other.tenure ? saved_with_tenure : 0U) |
            (other.erased_through != 0 ? saved_with_erasure : 0U) |
            (other.owner != OwnerId::nobody ? saved_with_owner : 0U);
        wire::put(out, producer, other.numbering, flags);
        if (other.refused_through != 0) wire::put(out, other.refused_through);
        if (other.open) other.open->save(out);
        if (other.has_limits) wire::put(out, other.limits);
        if (other.replies_for != 0) wire::put(out, wire::Fixed64{other.replies_for}, other.replies_for_since);
        if (other.tenure) wire::put(out, *other.tenure);
        if (other.erased_through != 0) wire::put(out, other.erased_through);
        if (other.owner != OwnerId::nobody) wire::put(out, other.owner);
        wire::put(out, other.replies.size() + (other.forgotten_through != 0 ? 1 : 0));
        if (other.forgotten_through != 0)
            wire::put(out, other.forgotten_through, other.forgotten_made, forgotten_notice());
        for (const Reply& reply : other.replies) wire::put(out, reply);
    }
}

void Producers::load(wire::Reader& in) {
    in.read(first_numbering_.seq);
    const auto first_digest = in.get<std::uint64_t>();
    first_numbering_.first_digest = static_cast<InputDigest>(first_digest);
    first_has_limits_ = (first_digest & first_saved_with_limits) != 0;
    in.read(first_numbering_.latest_digest);
    first_owner_ = (first_digest & first_saved_with_owner) != 0 ? in.get<OwnerId>() : OwnerId::nobody;
    if (first_numbering_.seq != 0) in.read(first_);
    if ((first_digest & saved_with_brief_list) != 0) load_brief(in);
    for (auto left = in.varint(); left != 0 && in.ok(); --left) {
        Other& other = move_to_others(in.get<ProducerId>());
        in.read(other.numbering);
        const auto flags = in.get<unsigned>();
        other.disputed = (flags & saved_as_disputed) != 0;
        if ((flags & saved_with_refusals) != 0) in.read(other.refused_through);
        if ((flags & saved_with_open_inputs) != 0) (other.open = std::make_unique<OpenInputs>())->load(in);
        other.has_limits = (flags & saved_with_limits) != 0;
        if (other.has_limits) in.read(other.limits);
        if ((flags & saved_with_caller) != 0) {
            other.replies_for = static_cast<std::uint64_t>(in.get<wire::Fixed64>());
            in.read(other.replies_for_since);
        }
        if ((flags & saved_with_tenure) != 0) other.tenure = std::make_unique<Tenure>(in.get<Tenure>());
        if ((flags & saved_with_erasure) != 0) in.read(other.erased_through);
        if ((flags & saved_with_owner) != 0) in.read(other.owner);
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

}  // namespace tandem::runtime
