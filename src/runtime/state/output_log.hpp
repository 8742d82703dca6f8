// A process's numbered output. It keeps at least what its retention asks for, in the very encoding that readers get,
// and drops old records a block at a time, or one by one if it keeps only few. Times here are served times: see
// ShardState::served.
#pragma once

#include <vector>

#include "base/fifo.hpp"
#include "protocol/requests.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {

struct Retention {
    Duration age = limits::output_age;
    std::uint64_t records = limits::output_records;

    [[nodiscard]] bool keeps_few() const { return records < limits::output_records; }
};

// Records that follow each other, up to `last`, with one era and one offset of their ids.
struct RunOfRecords {
    Era era = 0;  // Zero if it has been forgotten.
    IdOffset offset = 0;
    RecordNumber last = 0;
    friend auto operator<=>(const RunOfRecords&, const RunOfRecords&) = default;
};

class OutputLog {
public:
    // A whole page has a record however large that is. A brief one may have none.
    enum class Page : std::uint8_t { whole, brief };

    OutputLog() = default;
    // It has no records, and its next follows these runs.
    explicit OutputLog(std::span<const RunOfRecords> runs);

    // What outlasts the records, oldest first.
    [[nodiscard]] std::vector<RunOfRecords> runs() const;
    void drop_records() { *this = OutputLog(runs()); }

    [[nodiscard]] RecordNumber latest() const { return latest_; }
    [[nodiscard]] std::uint64_t latest_id() const;
    [[nodiscard]] bool has_records_since(WallTime time) const {
        return !blocks_.empty() && blocks_[blocks_.size() - 1].last_written >= time;
    }

    // Before each `append`. True if the next record is the first of that era.
    bool enter(Era era, IdOffset id_offset) {
        if (era <= era_.era) return false;
        begin(era, id_offset);
        return true;
    }
    // The first record that may have been written since then, when the shard's era was below `era`. It goes by blocks,
    // so up to 63 earlier records count too.
    [[nodiscard]] std::optional<RecordNumber> first_written_since(WallTime time, Era era) const;
    // The records from `first` on count as emitted in that era, with that offset.
    void move_into(Era era, IdOffset id_offset, RecordNumber first);
    // Returns the record as it is kept, valid until the next change.
    ByteView append(ByteView message, WallTime now, const Retention& retention);
    void trim(WallTime now, const Retention& retention);
    [[nodiscard]] bool has_expired(WallTime now, const Retention& retention) const;
    // Whether time alone will let `trim` drop something.
    [[nodiscard]] bool has_expiring(const Retention& retention) const {
        if (retention.keeps_few()) return kept() > retention.records;
        return blocks_.size() > 1 && latest_ + 1 - blocks_[1].first >= retention.records;
    }
    // Before this time, `trim` drops nothing. Nor are all the records too old, which counts if the process `has_ended`.
    [[nodiscard]] WallTime next_expiry(const Retention& retention, bool has_ended = false) const;
    [[nodiscard]] std::size_t bytes() const { return records_.size(); }
    // As many of the records that follow `after` as fit in one answer. `id_offset` is that of the next record.
    [[nodiscard]] answer::Subscribed read(RecordNumber after, IdOffset id_offset, Page page = Page::whole) const;

    // Counts every record as written that much later.
    void postpone(Duration by);
    void save(Buffer& out) const;
    void load(wire::Reader& in);

private:
    struct Block {
        RecordNumber first = 0;
        std::uint64_t offset = 0;  // Counts every byte ever appended.
        WallTime last_written;
    };

    void begin(Era era, IdOffset id_offset);
    void list_jump(IdOffset id_offset, std::vector<EraStart>& listed) const;
    [[nodiscard]] answer::Subscribed read_records(RecordNumber after, Page page) const;
    [[nodiscard]] std::uint64_t end_offset() const;
    [[nodiscard]] std::uint64_t kept() const { return blocks_.empty() ? 0 : latest_ + 1 - blocks_.front().first; }
    [[nodiscard]] bool needs_new_block(WallTime now, const Retention& retention) const;
    void drop_oldest(std::uint64_t most);

    RecordNumber latest_ = 0;
    EraStart era_;
    Buffer records_;  // From the first block's offset.
    Fifo<Block> blocks_;
    std::vector<EraStart> earlier_eras_;  // They outlast their records. The jumps of ids come first, and never go.
};

}  // namespace tandem::runtime
