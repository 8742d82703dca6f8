#include "runtime/cut/cuts.hpp"

#include <algorithm>

#include "protocol/cut_owner.hpp"
#include "protocol/parcel.hpp"
#include "runtime/cut/image.hpp"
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

Cuts::Cuts(ShardState& shard) : shard_(shard) {
    shard_.has_cuts = true;
}

Cuts::~Cuts() {
    shard_.has_cuts = false;
    shard_.processes.watch_for_cut(nullptr);
    shard_.keys.watch_for_cut(nullptr);
}

void Cuts::begin_entry(Turn& turn, const Entry& entry) {
    Cuts& self = *turn.shard.cuts;
    std::erase_if(self.cuts_,
                  [&](const Cut& cut) { return cut.phase == Phase::ended && turn.shard.now > cut.expires; });
    if (self.cuts_.empty()) return turn.shard.cuts.reset();
    for (Cut& cut : self.cuts_) {
        if (turn.shard.now > cut.expires) self.end(cut);
    }
    if (std::ranges::count(self.cuts_, Phase::open, &Cut::phase) != 0) self.take_those_named_in(entry.events);
    self.stamp_.clear();
    for (const Cut& cut : self.cuts_) {
        if (cut.phase == Phase::taken) wire::put(self.stamp_, cut.id);
    }
}

void Cuts::take_those_named_in(ByteView events) {
    const auto on_parcel = [&](const event::Message& message) {
        for (wire::Reader stamp(Parcel::open(message.payload).stamp); !stamp.done();) take(stamp.get<CutId>());
    };
    const auto on_request = [&](const event::Request& request) {
        wire::Reader payload(request.payload);
        if (payload.varint() != wire::tag_of<request::Any, request::AdvanceCut>) return;
        if (const auto advance = payload.get<request::AdvanceCut>(); advance.step == CutStep::take) take(advance.cut);
    };
    wire::for_each_frame<event::Any>(events, wire::Overloaded{on_parcel, on_request, [](const auto& /*other*/) {}});
}

void Cuts::take(CutId id) {
    const auto cut = std::ranges::find(cuts_, id, &Cut::id);
    if (cut == cuts_.end() || cut->phase != Phase::open) return;
    cut->phase = Phase::taken;
    if (!cut->image) return;
    cut->image->take();
    shard_.processes.watch_for_cut(this);
    shard_.keys.watch_for_cut(this);
}

void Cuts::end_entry(ByteView sends) {
    for (Cut& cut : cuts_) {
        if (cut.phase == Phase::open && cut.image && !cut.image->keep_sends(sends)) cut.image.reset();
    }
}

bool Cuts::awaits_backup_cut(const ShardState& shard) {
    const auto is_awaited = [](const Cut& cut) { return cut.is_backup && cut.phase == Phase::open; };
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

void Cuts::end_unsealed() {
    for (Cut& cut : cuts_) {
        if (cut.phase < Phase::sealed) end(cut);
    }
}

void Cuts::end_all() {
    for (Cut& cut : cuts_) end(cut);
}

void Cuts::end(Cut& cut) const {
    cut.phase = Phase::ended;
    cut.expires = shard_.now + cut_lease;
    cut.image.reset();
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
        return cut.is_backup && cut.phase != Phase::ended ? cut.expires - cut_lease : WallTime::max();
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
    cut->expires = shard.now + cut_lease;
    return &*cut;
}

void Cuts::serve(Turn& turn, Subscriber client, const request::OpenCut& open) {
    ShardState& shard = turn.shard;
    const std::size_t splits = turn.layout().splits().size();
    if (splits > open.splits) return turn.answer(client, answer::NotFound{});
    if (splits < open.splits || is_handing_over(shard, turn.workspace)) return turn.answer(client, answer::Busy{});
    // A backup waits for a deploy to end. A recovery can put a shard back into one that no gateway is finishing.
    if (open.contents.is_backup() && !convert_more_states(turn)) return turn.answer(client, answer::Unfinished{});
    if (open.contents.is_backup() && is_amid_one_broadcast(shard)) return turn.answer(client, answer::Unfinished{});
    if (!shard.cuts) shard.cuts = std::make_unique<Cuts>(shard);
    std::vector<Cut>& cuts = shard.cuts->cuts_;
    if (std::ranges::count(cuts, open.cut, &Cut::id) != 0) return turn.answer(client, answer::Done{});
    shard.cuts->end_abandoned_for(open.cut);
    const bool is_backup = open.contents.is_backup();
    const auto is_rival = [&](const Cut& cut) { return cut.phase != Phase::ended && cut.is_backup == is_backup; };
    if (std::ranges::count_if(cuts, is_rival) >= most_cuts && !(is_backup && shard.cuts->end_silent_backup())) {
        return turn.answer(client,
                           answer::Full{is_backup ? "too many backups are under way" : "too many scans are under way"});
    }
    if (is_backup && !may_finish_broadcasts(turn)) return turn.answer(client, answer::Unfinished{});
    cuts.push_back({{open.cut, is_backup, Phase::open, shard.now + cut_lease},
                    std::make_unique<Image>(shard, turn.workspace.records, open.contents)});
    if (is_backup) finish_broadcasts(turn);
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
    cut->image ? turn.answer(client, cut->image->summary()) : turn.answer(client, answer::NotFound{});
}

void Cuts::serve(Turn& turn, Subscriber client, const request::ReadCut& read) {
    const Cut* const cut = find(turn.shard, read.cut);
    if (cut == nullptr || cut->phase != Phase::sealed || !cut->image || !cut->image->skip_to(read.from)) {
        return turn.answer(client, answer::NotFound{});
    }
    if (turn.outputs == nullptr) return;
    if (turn.outputs->size() > limits::answer_bytes) return turn.answer(client, answer::Busy{});
    Buffer page;
    const auto next = cut->image->read(read.from, std::clamp<std::size_t>(read.page_bytes, 1, largest_page), page);
    turn.answer(client, answer::CutPage{page.view(), next});
}

void Cuts::before_process_changes(std::size_t place) {
    for (const Cut& cut : cuts_) {
        if (cut.phase != Phase::open && cut.image) cut.image->save_process(place);
    }
}

void Cuts::before_key_changes(KeyNumber key) {
    for (const Cut& cut : cuts_) {
        if (cut.phase != Phase::open && cut.image) cut.image->save_key(key);
    }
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
