// Merges a consumer's backlogs on all shards into one stream, in the order of StreamPosition. A record is passed on
// only once every shard has said that it has no earlier one, so the last record's position is all that a client must
// keep. The reader of a part waits only for the shards that own some of it.
#pragma once

#include "gateway/dispatch/bookmark.hpp"
#include "gateway/dispatch/calls.hpp"

namespace tandem {

// Any of the three answers to a stream, in the fullest form.
std::optional<answer::FollowedOnBranch> followed_in(const answer::Any& answer);

class BacklogSink {
public:
    virtual ~BacklogSink() = default;

    // Every shard has the consumer. `is_reset` if the reader may have seen records that are not part of this history.
    // A change of branch opens the stream again.
    virtual void on_open(Bookmark from, bool is_reset) = 0;
    // Just after `on_open`: records that follow the reader's position were acknowledged, and the stream goes on at
    // `to`. That is the same position, if the acknowledgement was only for some of its processes.
    virtual void on_gap(Bookmark to) = 0;
    // False if it cannot take the record now. That is offered again after `BacklogReader::advance`, or a tick.
    virtual bool take(const KeptRecord& record, Bookmark bookmark) = 0;
    // Nothing follows.
    enum class End : std::uint8_t {
        no_consumer,
        left_behind,  // Another reader has acknowledged records that this one lacks, and they could not be kept.
    };
    virtual void on_end(End end) = 0;
};

class BacklogReader final : public Caller, public std::enable_shared_from_this<BacklogReader> {
public:
    // It begins with the first record that follows `after` and is not acknowledged.
    BacklogReader(Calls& calls, BacklogSink& sink, std::string consumer, std::string reach,
                  std::optional<Bookmark> after, std::optional<Range> part = std::nullopt);

    // Passes on what it can, and asks the shards that have more.
    void advance();
    // The same, but now and then it asks all shards.
    void tick();
    // The sink hears no more.
    void stop() { sink_ = nullptr; }
    [[nodiscard]] bool is_stopped() const { return sink_ == nullptr; }
    [[nodiscard]] bool in_touch() const;

    void on_answer(std::uint64_t tag, const answer::Any& answer) override;
    void on_failure(std::uint64_t tag, Failure failure) override;

private:
    struct Source {
        Buffer records;
        std::optional<StreamPosition> through;  // As the shard last said. No record up to here is missing.
        bool more = true;
        bool is_asked = false;
        bool is_left_out = false;
    };

    void start_afresh();
    [[nodiscard]] bool has_records_for_it(ShardId shard) const;
    void leave_out_other_shards();
    Source* answered_source(std::uint64_t tag);
    void open();
    [[nodiscard]] bool is_acknowledged_beyond(const Bookmark& foreign) const;
    void reopen_after_recovery_of_0_6();
    void reopen();
    [[nodiscard]] std::optional<BacklogSink::End> check(ShardId shard, const answer::Followed& followed,
                                                        StreamPosition furthest);
    void deliver();
    void ask(bool all);
    void remind_of_resumption();
    void pass_on_acknowledgement();
    [[nodiscard]] Bookmark bookmark_at(StreamPosition position) const {
        return {position, latest_ / stamps_per_restore, issuer_, provenance_,
                position < perhaps_seen_ ? perhaps_seen_.stamp : 0};
    }

    Calls& calls_;
    BacklogSink* sink_;
    std::string consumer_;
    std::string reach_;
    std::optional<Bookmark> after_;
    std::optional<Range> part_;
    std::uint64_t stream_;
    MapPtr map_;  // As it was when `issuer_` was last checked.
    std::optional<Issuer> issuer_;
    std::optional<BranchId> branch_;  // All answers so far are from this one.
    Ancestry ancestry_;
    std::optional<Provenance> provenance_;
    StreamPosition perhaps_seen_;  // How far the reader had come in another history.
    Stamp restored_birth_ = 0;
    std::optional<std::uint16_t> restored_recoveries_;
    std::optional<SharedPast> shared_past_;
    std::vector<std::optional<Stamp>> births_;  // As each shard first said. A consumer that is made again has another.
    StreamPosition acknowledged_;               // The furthest that any shard told before the stream opened.
    StreamPosition furthest_part_;              // The same for the parts that have some of its processes.
    std::optional<StreamPosition> least_acknowledged_;  // Of any shard, as the stream opened.
    StreamPosition delivered_;
    Stamp latest_ = 0;  // The highest that any shard has told. The next two are the lowest.
    Stamp least_latest_ = ~Stamp{0};
    Stamp restored_from_ = ~Stamp{0};
    std::vector<Source> sources_;  // By shard.
    std::uint64_t round_ = 0;      // How often they have been made afresh.
    std::size_t asked_ = 0;
    bool is_open_ = false;
    Instant last_record_;
    Instant last_poll_;
    Instant remind_at_ = Instant::max();  // Unless it has resumed past unacknowledged records, and has had none since.
};

}  // namespace tandem
