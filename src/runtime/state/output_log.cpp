#include "runtime/state/output_log.hpp"

#include <algorithm>

#include "base/bounded_time.hpp"
#include "protocol/plain_ids.hpp"

namespace tandem::runtime {

OutputLog::OutputLog(std::span<const RunOfRecords> runs) {
    for (const RunOfRecords& run : runs) {
        begin(run.era, run.offset);
        latest_ = run.last;
    }
    if (era_.era == 0) era_ = {};
}

std::vector<RunOfRecords> OutputLog::runs() const {
    if (latest_ == 0) return {{.last = latest_}};
    const PlainIds ids(earlier_eras_);
    const std::span<const EraStart> earlier = eras_in(earlier_eras_);
    std::vector<EraStart> eras(earlier.begin(), earlier.end());
    if (era_.era != 0) eras.push_back(era_);

    std::vector<RunOfRecords> runs;
    for (RecordNumber first = 1; first <= latest_; first = runs.back().last + 1) {
        const auto later = std::ranges::upper_bound(eras, first, {}, &EraStart::first);
        runs.push_back({.era = later == eras.begin() ? 0 : std::prev(later)->era,
                        .offset = ids.id_of(first) - first,
                        .last = ids.end_of_run(first, later == eras.end() ? latest_ : later->first - 1)});
    }
    return runs;
}

std::uint64_t OutputLog::latest_id() const {
    return PlainIds(earlier_eras_).id_of(latest_);
}

std::uint64_t OutputLog::end_offset() const {
    return blocks_.empty() ? 0 : blocks_.front().offset + records_.size();
}

bool OutputLog::needs_new_block(WallTime now, const Retention& retention) const {
    constexpr std::uint64_t block_records = 64;
    constexpr std::uint64_t block_bytes = 256 * limits::kib;
    if (blocks_.empty()) return true;
    const Block& last = blocks_.back();
    const std::uint64_t records = latest_ + 1 - last.first;
    // A block is as young as its last record, so a slow writer's would keep its first ones from ever expiring.
    if (retention.keeps_few() && 2 * records >= retention.records &&
        now.time_since_epoch() / limits::sweep_interval !=
            last.last_written.time_since_epoch() / limits::sweep_interval)
        return true;
    return records >= block_records || end_offset() - last.offset >= block_bytes;
}

// Adds a jump at the next record, unless the ids have that offset already.
void OutputLog::list_jump(IdOffset id_offset, std::vector<EraStart>& listed) const {
    const std::vector<IdJump> jumps = jumps_in(listed);
    if (id_offset <= (jumps.empty() ? 0 : jumps.back().offset)) return;
    listed.insert(listed.begin() + std::ssize(jumps), as_listed({id_offset, latest_ + 1}));
}

void OutputLog::begin(Era era, IdOffset id_offset) {
    list_jump(id_offset, earlier_eras_);
    // An era goes only once a reader that is still in it would be told of a gap.
    const RecordNumber first_kept = blocks_.empty() ? latest_ + 1 : blocks_.front().first;
    for (auto eras = eras_in(earlier_eras_); eras.size() + 1 >= limits::output_eras && eras[1].first < first_kept;
         eras = eras_in(earlier_eras_)) {
        earlier_eras_.erase(earlier_eras_.end() - std::ssize(eras));
    }
    if (era_.era != 0) earlier_eras_.push_back(era_);
    era_ = {era, latest_ + 1};
}

std::optional<RecordNumber> OutputLog::first_written_since(WallTime time, Era era) const {
    if (!has_records_since(time)) return std::nullopt;
    std::size_t block = blocks_.size() - 1;
    while (block > 0 && blocks_[block - 1].last_written >= time) --block;
    RecordNumber first = std::max(blocks_[block].first, era_.era < era ? era_.first : 0);
    for (const EraStart& earlier : eras_in(earlier_eras_)) {
        if (earlier.era < era) first = std::max(first, earlier.first);
    }
    return first;
}

void OutputLog::move_into(Era era, IdOffset id_offset, RecordNumber first) {
    enter(era, id_offset);
    // An era or a jump that is left with no record stays, so that its readers are set back no further than they must.
    for (EraStart& listed : earlier_eras_) listed.first = std::min(listed.first, first);
    era_.first = std::min(era_.first, first);
}

ByteView OutputLog::append(ByteView message, WallTime now, const Retention& retention) {
    if (needs_new_block(now, retention)) {
        blocks_.push_back({latest_ + 1, end_offset(), now});
        trim(now, retention);
    }
    blocks_.back().last_written = now;
    ++latest_;
    const std::size_t start = records_.size();
    wire::put(records_, message);
    return records_.view().substr(start);
}

bool OutputLog::has_expired(WallTime now, const Retention& retention) const {
    if (blocks_.size() > 1 && records_.size() > limits::output_bytes) return true;
    return has_expiring(retention) && now - blocks_[0].last_written > retention.age;
}

WallTime OutputLog::next_expiry(const Retention& retention, bool has_ended) const {
    constexpr Duration far_enough = std::chrono::hours(1000);  // An age may be too long to add.
    if (records_.size() > limits::output_bytes) return {};
    const Duration age = std::min(retention.age, far_enough);
    if (has_expiring(retention)) return blocks_[0].last_written + age;
    if (!has_ended || retention.records > limits::output_records) return WallTime::max();
    return blocks_.empty() ? WallTime{} : blocks_[blocks_.size() - 1].last_written + age;
}

// Of the first block.
void OutputLog::drop_oldest(std::uint64_t most) {
    Block& oldest = blocks_[0];
    const Block next = blocks_.size() > 1 ? blocks_[1] : Block{latest_ + 1, end_offset()};
    if (most >= next.first - oldest.first) {
        records_.consume(next.offset - oldest.offset);
        return blocks_.pop_front();
    }
    wire::Reader records(records_.view());
    for (std::uint64_t skipped = 0; skipped < most; ++skipped) records.get<ByteView>();
    const std::size_t bytes = records_.size() - records.rest().size();
    records_.consume(bytes);
    oldest.first += most;
    oldest.offset += bytes;
}

void OutputLog::trim(WallTime now, const Retention& retention) {
    const std::size_t before = records_.size();
    while (has_expired(now, retention))
        drop_oldest(records_.size() > limits::output_bytes ? kept() : kept() - retention.records);
    const std::size_t slack = retention.keeps_few() ? 0 : 64 * limits::kib;
    if (before > 2 * records_.size() + slack) {  // A burst has expired: give its memory back.
        Buffer smaller;
        smaller.append(records_.view());
        records_.swap(smaller);
    }
}

answer::Subscribed OutputLog::read(RecordNumber after, IdOffset id_offset, Page page) const {
    answer::Subscribed backlog = read_records(after, page);
    backlog.eras = earlier_eras_;
    list_jump(id_offset, backlog.eras);
    if (era_.era != 0) backlog.eras.push_back(era_);
    return backlog;
}

answer::Subscribed OutputLog::read_records(RecordNumber after, Page page) const {
    if (after >= latest_ || blocks_.empty()) return {.after = latest_};
    after = std::max(after, blocks_.front().first - 1);
    const Block& block = *std::prev(std::ranges::upper_bound(blocks_, after + 1, {}, &Block::first));
    wire::Reader records(records_.view().substr(block.offset - blocks_.front().offset));
    for (RecordNumber skipped = block.first; skipped <= after && !records.done(); ++skipped) records.get<ByteView>();

    const ByteView wanted = records.rest();
    std::size_t taken = 0;
    while (!records.done() && taken < limits::backlog_answer_bytes) {
        records.get<ByteView>();
        const std::size_t with_this = wanted.size() - records.rest().size();
        if (page == Page::brief && with_this > request::SubscribeBriefly::page_bytes) break;
        taken = with_this;
    }
    return {.after = after, .records = wanted.substr(0, taken), .more = taken < wanted.size()};
}

void OutputLog::postpone(Duration by) {
    for (std::size_t block = 0; block < blocks_.size(); ++block) postpone_time(blocks_[block].last_written, by);
}

void OutputLog::save(Buffer& out) const {
    wire::put(out, latest_);
    wire::put(out, records_.view());
    wire::put(out, blocks_.size());
    for (const Block& block : blocks_) wire::put(out, block);
    wire::put(out, era_, earlier_eras_);
}

void OutputLog::load(wire::Reader& in) {
    in.read(latest_);
    records_.append(in.get<ByteView>());
    for (const Block& block : in.get<std::vector<Block>>()) {
        if (!blocks_.empty() && (block.offset < blocks_.back().offset || block.offset > end_offset())) in.fail();
        blocks_.push_back(block);
    }
    if (!blocks_.empty() && latest_ == 0) in.fail();
    in.read(era_);
    earlier_eras_ = in.get<std::vector<EraStart>>();
}

}  // namespace tandem::runtime
