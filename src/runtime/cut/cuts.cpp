#include "runtime/cut/cuts.hpp"

#include <algorithm>

#include "protocol/cut_owner.hpp"
#include "protocol/parcel.hpp"
#include "runtime/cut/image.hpp"
#include "runtime/cut/query_walk.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/execute/turn.hpp"

namespace tandem::runtime {
namespace {

// Of each kind, so that readers cannot keep an operator from backing up.
constexpr std::ptrdiff_t most_cuts = 8;
// Two commands on one machine may follow into one place, and must not end each other's cuts.
constexpr std::size_t most_cuts_of_one_owner = 2;
constexpr std::size_t largest_page = limits::mib;

}  // namespace

Cuts::Cuts(ShardState& shard) : shard_(shard), queries_(std::make_unique<QueryWalk>(shard)) {
    shard_.has_cuts = true;
}

Cuts::~Cuts() {
    shard_.has_cuts = false;
    shard_.processes.watch_for_cut(nullptr);
}

void Cuts::begin_entry(Turn& turn, const Entry& entry) {
    Cuts& self = *turn.shard.cuts;
    std::erase_if(self.cuts_,
                  [&](const Cut& cut) { return cut.phase == Phase::ended && turn.shard.now > cut.expires; });
    if (self.cuts_.empty()) return turn.shard.cuts.reset();
    for (Cut& cut : self.cuts_) {
        if (turn.shard.now > cut.expires) self.end(cut);
    }
    if (std::ranges::count(self.cuts_, Phase::open, &Cut::phase) != 0) self.take_those_named_in(turn, entry.events);
    self.stamp_.clear();
    for (const Cut& cut : self.cuts_) {
        if (cut.phase == Phase::taken) wire::put(self.stamp_, cut.id);
    }
}

void Cuts::take_those_named_in(Turn& turn, ByteView events) {
    const auto on_parcel = [&](const event::Message& message) {
        for (wire::Reader stamp(Parcel::open(message.payload).stamp); !stamp.done();) take(turn, stamp.get<CutId>());
    };
    const auto on_request = [&](const event::Request& request) {
        wire::Reader payload(request.payload);
        if (payload.varint() != wire::tag_of<request::Any, request::AdvanceCut>) return;
        if (const auto advance = payload.get<request::AdvanceCut>(); advance.step == CutStep::take)
            take(turn, advance.cut);
    };
    wire::for_each_frame<event::Any>(events, wire::Overloaded{on_parcel, on_request, [](const auto& /*other*/) {}});
}

void Cuts::take(Turn& turn, CutId id) {
    const auto cut = std::ranges::find(cuts_, id, &Cut::id);
    if (cut == cuts_.end() || cut->phase != Phase::open) return;
    cut->phase = Phase::taken;
    if (const std::string plan = std::exchange(cut->plan, {}); !plan.empty()) {
        queries_->begin(id, plan, turn.workspace.query_bytes);
        return shard_.processes.watch_for_cut(this);
    }
    if (!cut->image) return;
    cut->image->take();
    taken_images_.push_back(cut->image.get());
    shard_.processes.watch_for_cut(this);
}

void Cuts::end_entry(ByteView sends) {
    for (Cut& cut : cuts_) {
        if (cut.phase == Phase::open && cut.image && !cut.image->keep_sends(sends)) cut.image.reset();
    }
}

bool Cuts::awaits_backup_cut(const ShardState& shard) {
    const auto is_awaited = [](const Cut& cut) { return cut.is_backup() && cut.phase == Phase::open; };
    return shard.cuts && std::ranges::any_of(shard.cuts->cuts_, is_awaited);
}

std::vector<CutId> Cuts::unsealed(const ShardState& shard) {
    std::vector<CutId> ids;
    if (!shard.cuts) return ids;
    for (const Cut& cut : shard.cuts->cuts_) {
        if (cut.phase == Phase::taken) ids.push_back(cut.id);
    }
    return ids;
}

bool Cuts::has_query_work(const ShardState& shard) {
    return shard.has_cuts && shard.cuts->queries_->has_work();
}

void Cuts::work_on_queries(ShardState& shard) {
    shard.cuts->queries_->work();
}

// The split would have to read all that a query has not, and must not wait for the disk.
void Cuts::end_unsealed() {
    if (shard_.processes.any_is_on_disk()) queries_ = std::make_unique<QueryWalk>(shard_);
    for (Cut& cut : cuts_) {
        if (cut.phase < Phase::sealed) end(cut);
    }
}

void Cuts::end_all() {
    for (Cut& cut : cuts_) end(cut);
}

void Cuts::end(Cut& cut) {
    cut.phase = Phase::ended;
    cut.expires = shard_.now + cut.lease();
    std::erase(taken_images_, cut.image.get());
    cut.image.reset();
    cut.plan = std::string();
    queries_->drop(cut.id);
}

void Cuts::end_abandoned_for(CutId next) {
    if (owner_of(next) == 0) return;
    std::vector<Cut*> owned;
    for (Cut& cut : cuts_) {
        if (cut.phase != Phase::ended && owner_of(cut.id) == owner_of(next)) owned.push_back(&cut);
    }
    if (owned.size() >= most_cuts_of_one_owner) end(*std::ranges::min(owned, {}, &Cut::expires));
}

bool Cuts::end_silent_backup() {
    const auto last_heard = [](const Cut& cut) {
        return cut.is_backup() && cut.phase != Phase::ended ? cut.expires - cut_lease : WallTime::max();
    };
    Cut& stalest = *std::ranges::min_element(cuts_, {}, last_heard);
    if (last_heard(stalest) > shard_.now - cut_gives_way_after) return false;
    end(stalest);
    return true;
}

Cuts::Cut* Cuts::find(ShardState& shard, CutId id) {
    if (!shard.cuts) return nullptr;
    const auto cut = std::ranges::find(shard.cuts->cuts_, id, &Cut::id);
    if (cut == shard.cuts->cuts_.end() || cut->phase == Phase::ended) return nullptr;
    cut->expires = shard.now + cut->lease();
    return &*cut;
}

bool Cuts::has_same_splits(Turn& turn, Subscriber client, std::uint32_t splits) {
    const std::size_t own = turn.layout().splits().size();
    if (own == splits && !is_handing_over(turn.shard, turn.workspace)) return true;
    own > splits ? turn.answer(client, answer::NotFound{}) : turn.answer(client, answer::Busy{});
    return false;
}

bool Cuts::makes_room(Turn& turn, Subscriber client, CutId id, Purpose purpose) {
    static constexpr std::array too_many{"too many scans are under way", "too many backups are under way",
                                         "too many queries are under way"};
    ShardState& shard = turn.shard;
    if (!shard.cuts) shard.cuts = std::make_unique<Cuts>(shard);
    const std::vector<Cut>& cuts = shard.cuts->cuts_;
    if (std::ranges::count(cuts, id, &Cut::id) != 0) {
        turn.answer(client, answer::Done{});
        return false;
    }
    shard.cuts->end_abandoned_for(id);
    const auto is_rival = [&](const Cut& cut) { return cut.phase != Phase::ended && cut.purpose == purpose; };
    const std::ptrdiff_t most = purpose == Purpose::query ? query::limits::running_in_shard : most_cuts;
    if (std::ranges::count_if(cuts, is_rival) < most || (purpose == Purpose::backup && shard.cuts->end_silent_backup()))
        return true;
    turn.answer(client, answer::Full{too_many.at(static_cast<std::size_t>(purpose))});
    return false;
}

void Cuts::serve(Turn& turn, Subscriber client, const request::OpenCut& open) {
    ShardState& shard = turn.shard;
    if (!has_same_splits(turn, client, open.splits)) return;
    const bool is_backup = open.contents.is_backup();
    // A backup waits for a deploy to end. A recovery can put a shard back into one that no gateway is finishing.
    if (is_backup && !convert_more_states(turn)) return turn.answer(client, answer::Unfinished{});
    if (is_backup && is_amid_one_broadcast(shard)) return turn.answer(client, answer::Unfinished{});
    const Purpose purpose = is_backup ? Purpose::backup : Purpose::scan;
    if (!makes_room(turn, client, open.cut, purpose)) return;
    if (is_backup && !may_finish_broadcasts(turn)) return turn.answer(client, answer::Unfinished{});
    Cut& cut = shard.cuts->cuts_.emplace_back(Cut{{open.cut, purpose, Phase::open, shard.now + cut_lease}});
    cut.image = std::make_unique<Image>(shard, turn.workspace.records, open.contents);
    if (is_backup) finish_broadcasts(turn);
    turn.answer(client, answer::Done{});
}

void Cuts::serve(Turn& turn, Subscriber client, const request::OpenQuery& open) {
    if (!has_same_splits(turn, client, open.splits) || !makes_room(turn, client, open.cut, Purpose::query)) return;
    turn.shard.cuts->cuts_.push_back(
        {{open.cut, Purpose::query, Phase::open, turn.shard.now + query_lease}, nullptr, std::string(open.plan)});
    turn.answer(client, answer::Done{});
}

void Cuts::serve(Turn& turn, Subscriber client, const request::AdvanceCut& advance) {
    Cut* const cut = find(turn.shard, advance.cut);
    if (advance.step == CutStep::drop) {
        if (cut != nullptr) turn.shard.cuts->end(*cut);
        return turn.answer(client, answer::Done{});
    }
    if (cut != nullptr && advance.step == CutStep::seal && cut->phase == Phase::taken) {
        cut->phase = Phase::sealed;
        if (cut->image) cut->image->seal(advance.taken);
    }
    if (cut == nullptr || cut->phase == Phase::open) return turn.answer(client, answer::NotFound{});
    if (advance.step != CutStep::take) return turn.answer(client, answer::Done{});
    if (turn.shard.cuts->queries_->find(cut->id) != nullptr) return turn.answer(client, answer::Cut{});
    cut->image ? turn.answer(client, cut->image->summary()) : turn.answer(client, answer::NotFound{});
}

void Cuts::serve(Turn& turn, Subscriber client, const request::ReadCut& read) {
    const Cut* const cut = find(turn.shard, read.cut);
    if (cut != nullptr && cut->phase == Phase::sealed && cut->purpose == Purpose::query)
        return turn.shard.cuts->serve_part(turn, client, read);
    if (cut == nullptr || cut->phase != Phase::sealed || !cut->image || !cut->image->skip_to(read.from)) {
        return turn.answer(client, answer::NotFound{});
    }
    if (turn.outputs == nullptr) return;
    if (turn.outputs->size() > limits::answer_bytes) return turn.answer(client, answer::Busy{});
    Buffer page;
    const auto next = cut->image->read(read.from, std::clamp<std::size_t>(read.page_bytes, 1, largest_page), page);
    turn.answer(client, answer::CutPage{page.view(), next});
}

// Two copies add the processes in different orders, so a reader cannot go on in another's stream.
void Cuts::serve_part(Turn& turn, Subscriber client, const request::ReadCut& read) const {
    const QueryRun* const run = queries_->find(read.cut);
    const auto [checksum, offset] = read.from;
    if (run == nullptr || offset > run->stream().size() || (offset != 0 && checksum != run->checksum()))
        return turn.answer(client, answer::NotFound{});
    if (!run->is_over()) return turn.answer(client, answer::Unfinished{});
    if (turn.outputs != nullptr && turn.outputs->size() > limits::answer_bytes)
        return turn.answer(client, answer::Busy{});
    answer::CutPage page{run->stream().substr(offset, std::clamp<std::size_t>(read.page_bytes, 1, largest_page))};
    if (const std::uint64_t end = offset + page.bytes.size(); end < run->stream().size())
        page.next = {run->checksum(), end};
    turn.answer(client, page);
}

void Cuts::before_process_changes(std::size_t place) {
    for (Image* const image : taken_images_) image->save_process(place);
    queries_->read(place);
}

void Cuts::save(const ShardState& shard, Buffer& out) {
    std::vector<Logged> logged;
    if (shard.cuts) logged.assign(shard.cuts->cuts_.begin(), shard.cuts->cuts_.end());
    wire::put(out, logged);
}

void Cuts::load(ShardState& shard, wire::Reader& in) {
    for (const Logged& logged : in.get<std::vector<Logged>>()) {
        if (!shard.cuts) shard.cuts = std::make_unique<Cuts>(shard);
        shard.cuts->cuts_.push_back({logged});
    }
}

}  // namespace tandem::runtime
