#include "runtime/cut/query_run.hpp"

#include <fmt/format.h>

namespace tandem::runtime {

using query::Failure;
using query::Fault;

namespace {

// A message is in no state while it travels. But one that waits for an operator may be missing from every answer for
// days, just as an input is.
std::uint64_t count_waiting(const Ties& ties) {
    if (!ties.parked || ties.parked->ends_by_itself()) return ties.acknowledged_inputs();
    constexpr std::size_t most_looked_at = 1000;  // More may lie on disk, and few of them are timers.
    if (ties.mail.size() > most_looked_at) return ties.mail.size();
    std::uint64_t messages = 0;
    ties.mail.for_each([&](const Event& mail) { messages += mail.is_from_process() ? 1 : 0; });
    return ties.acknowledged_inputs() + messages;
}

}  // namespace

// Once some shard has switched to a module, all the others are prepared for it. So no state is later than the plan.
QueryRun::QueryRun(const ShardState& shard, ByteView plan, query::SharedBytes held)
    : shard_(shard), allowance_(std::move(held), query::limits::in_node) {
    std::optional<query::Plan> decoded = query::decode_plan(plan);
    if (!decoded) {
        fail(Failure("the query's plan is malformed"));
        return;
    }
    plan_ = std::move(*decoded);
    for (const Program* const program : {shard.prepared, shard.program}) {
        if (program == nullptr || program->hash() != plan_.module) continue;
        type_ = program->type_of(plan_.prefix);
        drops_ = (program == shard.program ? shard.losses.running : shard.losses.prepared).drops;
    }
    if (type_ == nullptr) {
        fail(Failure("a deploy is under way, or has only just ended", Fault::passing));
        return;
    }
    steps_per_row_ = query::steps_per_row(plan_);
    unread_ = PlaceSet::all_below(shard.processes.size());
    reader_.emplace(type_->program->schema(), type_->description->state, plan_.fields);
    placed_ = query::PlacedFields::find(type_->program->schema(), *type_->description, plan_.fields);
    cells_.resize(plan_.fields.size());
    part_.emplace(plan_);
}

// A process has no mail while it is settled, nor while it rests unless it is parked.
bool QueryRun::is_due(std::size_t place) {
    if (!unread_.contains(place)) return false;
    const ProcessTable& processes = shard_.processes;
    if (processes.is_buried(place)) {
        unread_.erase(place);
        return false;
    }
    const std::string_view name = processes.name_at(place);
    if (same_bytes(name.substr(0, plan_.prefix.size()), plan_.prefix)) {
        if (plan_.name_filter) steps_ = steps_per_row_;
        const bool rests = processes.rests(place);
        if (rests ? processes.habit_at(place).is_parked : processes.is_unsettled(place)) return true;
        if ((!rests || processes.type_at(place) != nullptr) && part_->passes_by_name({name, cells_})) {
            if (!plan_.fields.empty()) return true;
            add({name, cells_});
        }
    }
    unread_.erase(place);
    return false;
}

void QueryRun::prefetch_state(std::size_t place) const {
    const void* const object = shard_.processes.state_at(place).object;
    if (object == nullptr) return;
    placed_ ? placed_->prefetch(object) : prefetch_lines<ProcessTable::state_lines>(object);
}

void QueryRun::read(std::size_t place, Visited& visited) {
    unread_.erase(place);
    const Ties* const ties = visited.process == nullptr ? nullptr : visited.process->ties.get();
    if (const std::uint64_t waiting = ties == nullptr ? 0 : count_waiting(*ties); waiting != 0)
        part_->waiting().add(waiting, visited.name);
    const query::Row row{visited.name, cells_};
    if (visited.type == nullptr || !part_->passes_by_name(row)) return;
    if (!plan_.fields.empty()) read_cells(visited);
    add(row);
}

void QueryRun::read_cells(Visited& visited) {
    const void* const object = visited.process == nullptr ? nullptr : visited.process->instance.object();
    if (placed_ && object != nullptr && visited.type == type_) return placed_->read(object, cells_);
    if (!visited.saved) {
        visited.process->save_state(visited.buffer);
        visited.saved = visited.buffer.view();
    }
    reader_->read(visited.type == type_ ? *visited.saved : in_planned_type(visited), cells_);
}

void QueryRun::add(const query::Row& row) {
    constexpr std::size_t counted_at_once = 64 * limits::kib;
    steps_ = steps_per_row_;
    for (const query::Value& cell : row.cells) cell_bytes_ += cell.bytes().size();
    part_->add(row);
    if (part_->bytes() > counted_bytes_ + counted_at_once) allowance_.hold(counted_bytes_ = part_->bytes());
}

std::size_t QueryRun::take_nanoseconds() {
    constexpr std::size_t for_step = 5;
    constexpr std::size_t for_letter = 2;
    return for_step * std::exchange(steps_, 0) + for_letter * part_->take_letters() + std::exchange(cell_bytes_, 0) / 2;
}

// A hook is its author's code, which may only run in a step of every copy.
ByteView QueryRun::in_planned_type(const Visited& visited) {
    const ProcessType& earlier = *visited.type;
    const ByteView state = *visited.saved;
    if (type_->program->has_same_state_as(earlier)) return state;
    const schema::Schema& from = earlier.program->schema();
    const schema::Schema& to = type_->program->schema();
    const schema::TypeId saved_as = earlier.description->state;
    if (std::exchange(converts_by_names_, &earlier) != &earlier &&
        find_upgrade_hook(from, saved_as, to, *type_->description))
        refuse_earlier_state(visited, "it needs the upgrade hook");
    converted_.clear();
    if (const schema::Problem problem = transcode(from, saved_as, state, to, type_->description->state, converted_,
                                                  {.drops = drops_, .refuses_retyping = true}))
        refuse_earlier_state(visited, *problem);
    return converted_.view();
}

void QueryRun::refuse_earlier_state(const Visited& visited, std::string_view why) const {
    const bool is_parked = visited.process != nullptr && visited.process->is_parked();
    if (!is_parked || shard_.program != type_->program || shard_.conversion.left != 0)
        throw Failure("a deploy has yet to convert every state", Fault::passing);
    throw Failure(
        fmt::format("{} is parked with a state of an earlier module, and {}. Resume or kill it", visited.name, why));
}

void QueryRun::finish() {
    part_->write(stream_);
    part_.reset();
    checksum_ = hash64(stream_.view());
    allowance_.hold(stream_.size());
}

void QueryRun::fail(const Failure& failure) {
    part_.reset();
    allowance_.hold(0);
    stream_ = Buffer();
    write_failed_part(failure, stream_);
    checksum_ = hash64(stream_.view());
}

}  // namespace tandem::runtime
