// A shard's part in consistent cuts of the whole cluster (journal/cuts.md). A gateway leads every shard through three
// steps, and begins each only when all have committed the one before:
//
//   open   The shard keeps what it sends, confirmed or not.
//   take   Its state before this entry is its part of the cut. Its parcels now bear the cut's stamp, and a shard that
//          gets one takes the cut first. So no cut holds the effect of a letter without its cause. Its answers wait,
//          since a client would pass on no stamp.
//   seal   Stamps end, and answers leave. Of the sends that it kept, those that their receivers had not taken are the
//          ones in flight.
#pragma once

#include <memory>
#include <vector>

#include "protocol/entry.hpp"
#include "protocol/requests.hpp"
#include "runtime/state/change_watcher.hpp"

namespace tandem::runtime {

class Image;
class QueryWalk;
struct ShardState;
struct Subscriber;
struct Turn;

// A shard has one only while it knows of a cut.
class Cuts final : private ChangeWatcher {
public:
    explicit Cuts(ShardState& shard);
    Cuts(const Cuts&) = delete;
    Cuts& operator=(const Cuts&) = delete;
    ~Cuts() override;

    // Before the entry's first event. It may destroy `shard.cuts`.
    static void begin_entry(Turn& turn, const Entry& entry);
    // For the running entry's parcels.
    [[nodiscard]] ByteView stamp() const { return stamp_.view(); }
    // With the entry's frames of output::Send.
    void end_entry(ByteView sends);

    // A backup has no place for a broadcast that is half handed out, so none may be while this holds.
    [[nodiscard]] static bool awaits_backup_cut(const ShardState& shard);

    // Those that are taken and not sealed. The primary holds its answers meanwhile (replication/log/cut_wait.hpp).
    [[nodiscard]] static std::vector<CutId> unsealed(const ShardState& shard);

    // Only the copy that leads walks for its queries: between entries, and a piece at a time.
    [[nodiscard]] static bool has_query_work(const ShardState& shard);
    static void work_on_queries(ShardState& shard);

    // For a split. A sealed cut outlasts one, since it saves each process before that leaves.
    void end_unsealed();
    // For an erasure, since an image may hold the process.
    void end_all();

    static void serve(Turn& turn, Subscriber client, const request::OpenCut& open);
    static void serve(Turn& turn, Subscriber client, const request::OpenQuery& open);
    static void serve(Turn& turn, Subscriber client, const request::AdvanceCut& advance);
    static void serve(Turn& turn, Subscriber client, const request::ReadCut& read);

    static void save(const ShardState& shard, Buffer& out);
    static void load(ShardState& shard, wire::Reader& in);

private:
    // One that has ended is remembered for a while, so that a late repeat of its opening cannot begin it again.
    enum class Phase : std::uint8_t { open, taken, sealed, ended };

    enum class Purpose : std::uint8_t { scan, backup, query };

    struct Logged {
        CutId id{};
        Purpose purpose = Purpose::scan;
        Phase phase = Phase::open;
        WallTime expires;

        [[nodiscard]] bool is_backup() const { return purpose == Purpose::backup; }
        [[nodiscard]] Duration lease() const { return purpose == Purpose::query ? query_lease : cut_lease; }
    };
    struct Cut : Logged {
        std::unique_ptr<Image> image;  // Null also if this copy was loaded after the opening.
        std::string plan;              // A query's, until the cut. Empty likewise.
    };

    // Extends its lease. Null if it is unknown or has ended.
    static Cut* find(ShardState& shard, CutId id);
    // False if it has answered.
    static bool has_same_splits(Turn& turn, Subscriber client, std::uint32_t splits);
    static bool makes_room(Turn& turn, Subscriber client, CutId id, Purpose purpose);
    void take(Turn& turn, CutId id);
    void take_those_named_in(Turn& turn, ByteView events);
    void serve_part(Turn& turn, Subscriber client, const request::ReadCut& read) const;
    void end(Cut& cut);
    void end_abandoned_for(CutId next);
    // False if there is none.
    bool end_silent_backup();

    void before_process_changes(std::size_t place) override;

    ShardState& shard_;
    std::vector<Cut> cuts_;
    std::vector<Image*> taken_images_;  // Of those. Many queries leave many ended cuts to pass over.
    std::unique_ptr<QueryWalk> queries_;
    Buffer stamp_;  // The running entry's: a CutId for each cut that is taken and not sealed.
};

}  // namespace tandem::runtime
