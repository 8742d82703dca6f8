// Brings processes' output records to a gateway's readers: in order, with no repeat and no unannounced skip, through
// failovers and lost frames. Readers that are level with each other share one subscription. Nothing is buffered here: a
// reader that falls behind is paused, and later caught up from what the shard has kept. Does no I/O.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/dispatch/calls.hpp"
#include "protocol/plain_ids.hpp"

namespace tandem {

// None of these functions may call into Feeds. A reader that knows nothing of eras is given plain ids for numbers.
class FeedReader {
public:
    virtual ~FeedReader() = default;

    // Once, before anything else: records follow `after`.
    virtual void on_start(RecordNumber after) = 0;
    virtual void on_record(RecordNumber number, ByteView message) = 0;
    // These records are no longer kept.
    virtual void on_missed(RecordNumber first, RecordNumber last) = 0;
    // The reader has seen records that this history lacks, as after a restore. Records follow `after`.
    virtual void on_reset(RecordNumber after) = 0;
    // The reader's position, and each later one, belongs with this era.
    virtual void on_era(Era /*era*/) {}
    // Asked after each answer's records, and before catching up. If true, the reader gets no more until Feeds::resume.
    [[nodiscard]] virtual bool is_full() const = 0;

    [[nodiscard]] const std::string& process() const { return process_; }

private:
    friend class Feeds;
    std::string process_;
    std::optional<RecordNumber> position_;  // Kept up only while the reader has no feed.
    Era era_ = 0;
    bool has_plain_ids_ = false;
    bool started_ = false;
    bool is_paused_ = false;
    bool is_far_behind_ = false;           // As its feed was when it was paused.
    std::optional<std::uint64_t> ticket_;  // Its place in the line, if it was paused when its turn came.
    std::optional<std::uint64_t> feed_;
};

class Feeds {
public:
    // Only a renewal shows that the latest record was lost, so it must come well within the promised pause.
    static constexpr Duration renewal_interval = subscription_lease / 10;
    // A box with subscriptions that has answered nothing for this long is asked to, and after that is out of touch.
    static constexpr Duration quiet_before_probe = std::chrono::milliseconds(750);
    static constexpr Duration longest_quiet = std::chrono::milliseconds(1500);

    explicit Feeds(Calls& calls);
    ~Feeds();
    Feeds(const Feeds&) = delete;
    Feeds& operator=(const Feeds&) = delete;

    // With no `after`, starts now. With no `era`, `after` is a plain id. The reader must be removed before it is
    // destroyed.
    void add(FeedReader& reader, std::string process, std::optional<RecordNumber> after,
             std::optional<Era> era = std::nullopt);
    void remove(FeedReader& reader);
    // Does nothing unless the reader was paused.
    void resume(FeedReader& reader);
    // As far as this gateway can tell, a record emitted now would reach the reader.
    [[nodiscard]] bool in_touch(const FeedReader& reader) const;
    [[nodiscard]] std::size_t subscriptions() const { return feeds_.size(); }
    void add_to(work::Waits& waits) const;

    // Takes an answer that no pending call has claimed.
    void on_answer(RequestId id, const answer::Any& answer);
    // Records of the shard may have been lost.
    void resubscribe_all(ShardId shard);
    // After the calls have.
    void follow_splits();
    // Lets the readers whose turn it is ask for a page of their backlogs. Call it before the outbox is taken.
    void grant_turns();
    // Renews leases. Call it four times a second while there are subscriptions.
    void tick();

private:
    using FeedKey = std::uint64_t;

    struct Turn {
        ShardId shard = 0;
        std::size_t weight = 0;  // In brief pages.
    };

    // One subscription, and the readers that have had every record through `position`.
    struct Feed {
        FeedKey key = 0;
        std::string process;
        ShardId shard = 0;
        // Each Subscribe has a new id, so that a late answer to an earlier one cannot be mistaken for a gap.
        RequestId subscription = 0;
        bool live = false;  // The Subscribe has been answered.
        std::optional<RecordNumber> position;
        bool is_at_plain_id = false;  // Until the first answer, `position` may be that and not a number.
        Era era = 0;
        PlainIds ids;
        std::vector<FeedReader*> readers;
        std::optional<Turn> turn;    // While its Subscribe counts among a shard's pages.
        bool is_far_behind = false;  // Its last page did not reach the latest record.
        std::string undescribed;     // The next record's fingerprint, while it is in `awaiting_modules_`.
    };

    // A page can be large, and comes whether its reader has room or not. So feeds that may be behind take turns.
    // Each turn takes a commit, and after a gateway's death thousands are a little behind, so a crowd gets brief pages.
    struct Line {
        std::size_t weight = 0;                    // Of the pages that have been asked for.
        std::map<std::uint64_t, FeedKey> waiting;  // By ticket.
    };

    struct Shard {
        std::multimap<std::string_view, FeedKey> feeds;  // By process.
        Instant renew_at;
        bool renewing = false;
    };

    class SubscribeCaller;
    class RenewCaller;

    void open(FeedReader& reader);
    void close(Feed& feed);
    void list_under_shard(Feed& feed);
    void unlist(const Feed& feed);
    void join_line(const Feed& feed, std::optional<std::uint64_t> ticket = std::nullopt);
    void end_turn(Feed& feed);
    template <class Request = request::Subscribe>
    void subscribe(Feed& feed);
    void unsubscribe(Feed& feed);
    void on_subscribed(Feed& feed, const answer::Subscribed& subscribed);
    [[nodiscard]] static bool start_at_plain_id(Feed& feed, RecordNumber answered_after);
    static std::uint64_t as_told(const Feed& feed, const FeedReader& reader, RecordNumber number);
    static void tell_missed(const Feed& feed, FeedReader& reader, RecordNumber first, RecordNumber last);
    void on_records(Feed& feed, const answer::Records& records);
    void renew(ShardId id, Shard& shard);
    void probe_quiet_boxes();
    void on_renewed(ShardId shard, const answer::Renewed& renewed);
    static void enter(Feed& feed, Era era);
    void pass_on(Feed& feed, RecordNumber first, ByteView records, std::span<const EraStart> eras = {});
    [[nodiscard]] bool pause_full_readers(Feed& feed);
    void merge_if_level(Feed& feed);
    [[nodiscard]] std::vector<FeedKey> live_feeds(ShardId shard) const;

    Calls& calls_;
    FeedKey next_key_ = 0;
    std::map<FeedKey, Feed> feeds_;
    boost::unordered_flat_map<RequestId, Feed*> live_;
    std::map<ShardId, Shard> shards_;
    std::map<ShardId, Line> lines_;
    std::set<ShardId> changed_lines_;
    std::uint64_t next_ticket_ = 0;
    std::set<FeedKey> awaiting_modules_;
    std::map<FeedKey, Instant> behind_since_;  // The feeds that are not live.
    std::map<const FeedReader*, Instant> paused_since_;
    std::map<BoxId, Instant> box_answered_;  // For any shard that has feeds. As of the last check.
    Instant next_renewal_check_;
    std::shared_ptr<Caller> subscribe_caller_;
    std::shared_ptr<Caller> renew_caller_;
};

}  // namespace tandem
