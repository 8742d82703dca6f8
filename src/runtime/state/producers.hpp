// What makes numbered inputs exactly-once: how far each producer has come, and the replies that it may yet ask for.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/fifo.hpp"
#include "base/version.hpp"
#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"
#include "runtime/state/open_inputs.hpp"
#include "runtime/state/tenure.hpp"

namespace tandem::runtime {

struct Numbering {
    std::uint64_t seq = 0;  // Of the latest input. Zero for an unknown producer.
    InputDigest first_digest = 0;
    InputDigest latest_digest = 0;

    void advance(InputDigest digest) {
        if (++seq == 1) first_digest = digest;
        latest_digest = digest;
    }
};

// One process's producers. The usual case, one producer and no reply, takes no memory beyond this object.
// Times here are served times: see ShardState::served.
class Producers {
public:
    Producers() = default;
    Producers(ProducerId producer, Numbering numbering) : first_(producer), first_numbering_(numbering) {}

    [[nodiscard]] bool empty() const { return first_numbering_.seq == 0 && !others_; }
    [[nodiscard]] std::size_t size() const {
        return (first_numbering_.seq == 0 ? 0 : 1) + (others_ ? others_->size() : 0);
    }

    [[nodiscard]] Numbering numbering(ProducerId producer) const {
        if (is_first(producer)) return first_numbering_;
        const Other* const other = find(producer);
        return other == nullptr ? Numbering{} : other->numbering;
    }
    // Uses up the producer's next number.
    void advance(ProducerId producer, InputDigest digest) {
        is_first(producer) ? first_numbering_.advance(digest) : advance_other(producer, digest);
    }
    // Uses up all its numbers through that one, with no input.
    void skip_through(ProducerId producer, std::uint64_t seq);
    // After `advance`, with what that input said of the answers that its producer has.
    void note_acknowledged(ProducerId producer, std::optional<std::uint64_t> through) {
        if (through || others_) keep_latest_digest(producer, through);
    }
    // The highest number of which it has said so, or zero.
    [[nodiscard]] std::uint64_t acknowledged(ProducerId producer) const;
    // Of the input that used the number. Zero if that is not kept.
    [[nodiscard]] InputDigest digest_of(ProducerId producer, std::uint64_t seq) const;
    void forget(ProducerId producer);
    void forget_all(std::span<const ProducerId> producers);
    // Each producer remembers through which number its inputs have been erased.
    void note_erasure();
    [[nodiscard]] std::vector<ErasedNumbering> erased_numberings() const;
    void put_back(const ErasedNumbering& erased);
    [[nodiscard]] bool was_erased(ProducerId producer, std::uint64_t seq) const {
        const Other* const other = find(producer);
        return other != nullptr && seq <= other->erased_through;
    }

    // From `since::owned_producers` on, a producer belongs to the first token that uses one of its numbers.
    [[nodiscard]] OwnerId owner(ProducerId producer) const {
        if (is_first(producer)) return first_owner_;
        const Other* const other = find(producer);
        return other == nullptr ? OwnerId::nobody : other->owner;
    }
    // After `advance`.
    void set_owner(ProducerId producer, OwnerId owner) {
        if (!is_first(producer)) return set_other_owner(producer, owner);
        first_owner_ = owner;
        first_has_limits_ = false;
    }

    // These are protocol 10's means, which still guard a stored producer until it has an owner.
    // Those of the token that used its latest number. Empty if they are not known.
    [[nodiscard]] std::optional<ByteView> limits(ProducerId producer) const;
    // After `advance`.
    void set_limits(ProducerId producer, ByteView limits) {
        if (!is_first(producer) || !limits.empty()) return set_other_limits(producer, limits);
        first_has_limits_ = true;
    }
    // Null unless that token had limits. The second is for after `set_limits`, with some.
    [[nodiscard]] const Tenure* find_tenure(ProducerId producer) const;
    Tenure& tenure(ProducerId producer);
    // After `advance`, with the name of the token that sent that input, if it has a reply or may get one.
    void note_replied_to(ProducerId producer, ByteView caller);
    // As `reply`, but one that was made for another caller counts as forgotten.
    [[nodiscard]] ByteView reply_for(ProducerId producer, std::uint64_t seq, OwnerId caller) const;

    // A producer is disputed from when it reuses a number until it sends an input that follows no other.
    [[nodiscard]] bool is_disputed(ProducerId producer) const {
        const Other* const other = find(producer);
        return other != nullptr && other->disputed;
    }
    void set_disputed(ProducerId producer, bool disputed);

    // Empty if there was none. The Notice `forgotten` or `perhaps_refused` if there may have been one.
    [[nodiscard]] ByteView reply(ProducerId producer, std::uint64_t seq) const;
    // The lowest number from that one on for which a reply is kept.
    [[nodiscard]] std::optional<std::uint64_t> first_reply_from(ProducerId producer, std::uint64_t seq) const;
    // Does nothing unless `seq` is used up, and above that of every reply kept.
    void keep_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now);
    // Does nothing unless one is kept for that number.
    void replace_reply(ProducerId producer, std::uint64_t seq, ByteView reply, WallTime now);
    // One more reply could push out a large one that its gateway has yet to fetch.
    [[nodiscard]] bool is_full_of_replies(ProducerId producer) const { return others_ && is_full(find(producer)); }
    // For a producer that is so full, once its gateway has had them all.
    void make_room(ProducerId producer);
    void drop_replies(ProducerId producer, std::uint64_t through);
    // Drops them all, and tells repeats so.
    void forget_replies();
    void expire_replies(WallTime now);
    // Counts every reply as made that much later.
    void postpone(Duration by);
    [[nodiscard]] bool has_replies() const;
    // Before this time, `expire_replies` changes nothing.
    [[nodiscard]] WallTime next_expiry() const;
    // About how much memory lies outside the object.
    [[nodiscard]] std::size_t bytes() const {
        return others_ ? others_->size() * bytes_of(others_->begin()->second) : 0;
    }

    // Calls `visit(producer, bytes)` with about how much memory each takes.
    void for_each(const auto& visit) const {
        if (first_numbering_.seq != 0) visit(first_, sizeof first_ + sizeof first_numbering_);
        if (!others_) return;
        for (const auto& [producer, other] : *others_) visit(producer, bytes_of(other));
    }

    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    friend class Folds;

    enum Sort : std::uint8_t { plain, deferred, notice };

    struct Reply {
        std::uint64_t seq = 0;
        WallTime made;
        std::string message;

        [[nodiscard]] Sort sort() const;
        [[nodiscard]] bool is_large() const;
    };

    struct Other {
        Numbering numbering;
        bool disputed = false;
        bool has_limits = false;
        OwnerId owner = OwnerId::nobody;
        std::int32_t large_replies = 0;       // Of the plain sort.
        Fifo<Reply> replies;                  // By number.
        std::array<std::int64_t, 3> bytes{};  // Of each sort.
        // The highest numbers among the replies, and among the refusals, that have gone although a client may yet ask.
        std::uint64_t forgotten_through = 0;
        std::uint64_t refused_through = 0;
        std::uint64_t erased_through = 0;
        WallTime forgotten_made;  // Zero, unless 0.5.1 saved it. The next sweep clears it.
        std::unique_ptr<OpenInputs> open;
        std::string limits;
        std::unique_ptr<Tenure> tenure;
        // The replies from that number on are for the caller with this hash. Zero if they are for anybody.
        std::uint64_t replies_for = 0;
        std::uint64_t replies_for_since = 0;

        void add(Reply reply);
        void count(const Reply& reply, int times);
        Reply take_oldest();
        void note_forgotten(const Reply& reply);
        void forget_while(const auto& is_unwanted);
        void forget_if(const auto& is_unwanted);
        void forget_oldest(Sort sort, std::size_t down_to_bytes);
        [[nodiscard]] std::size_t all_bytes() const;
        // Or a mark that will expire as they do.
        [[nodiscard]] bool has_replies() const {
            return !replies.empty() || (forgotten_through != 0 && forgotten_made != WallTime{});
        }
        // It has an owner, which no producer has in protocol 10, and little else. So it can be saved in a brief form.
        [[nodiscard]] bool is_brief() const;
        [[nodiscard]] WallTime end_of(const Reply& reply) const;
        [[nodiscard]] bool has_expired(const Reply& reply, WallTime now) const { return now > end_of(reply); }
    };

    [[nodiscard]] bool is_first(ProducerId producer) const { return first_numbering_.seq != 0 && producer == first_; }
    [[nodiscard]] Other* find(ProducerId producer) const {
        if (!others_) return nullptr;
        const auto found = others_->find(producer);
        return found == others_->end() ? nullptr : &found->second;
    }
    static bool is_full(const Other* other);
    static std::size_t bytes_of(const Other& other);
    Other& move_to_others(ProducerId producer);
    void advance_other(ProducerId producer, InputDigest digest);
    void set_other_owner(ProducerId producer, OwnerId owner);
    void set_other_limits(ProducerId producer, ByteView limits);
    void keep_latest_digest(ProducerId producer, std::optional<std::uint64_t> acknowledged);
    [[nodiscard]] bool fits_usual_case() const;
    void return_to_usual_case();
    void save_brief(Buffer& out, std::size_t count) const;
    void load_brief(wire::Reader& in);

    ProducerId first_{};
    Numbering first_numbering_;
    std::unique_ptr<std::map<ProducerId, Other>> others_;  // Never empty, and never holds `first_`.
    OwnerId first_owner_ = OwnerId::nobody;
    bool first_has_limits_ = false;  // They are known, and there are none.
};

}  // namespace tandem::runtime
