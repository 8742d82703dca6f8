#include "runtime/cut/query_run.hpp"

#include <fmt/format.h>

namespace tandem::runtime {

using query::Failure;
using query::Fault;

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
    cells_.resize(plan_.fields.size());
    part_.emplace(plan_);
}

// A process has no mail while it is settled, nor while it rests unless it is parked.
bool QueryRun::is_due(std::size_t place) {
    if (!unread_.contains(place)) return false;
    const ProcessTable& processes = shard_.processes;
    const std::string_view name = processes.name_at(place);
    if (name.starts_with(plan_.prefix)) {
        const bool rests = processes.rests(place);
        if (rests ? processes.habit_at(place).is_parked : processes.is_unsettled(place)) return true;
        if (part_->passes_by_name({name, cells_})) {
            if (!plan_.fields.empty()) return true;
            if (!rests || processes.type_at(place) != nullptr) add({name, cells_});
        }
    }
    unread_.erase(place);
    return false;
}

void QueryRun::read(std::size_t place, const Process& process, Buffer& state) {
    unread_.erase(place);
    if (process.ties && process.ties->inputs_in_mail != 0)
        part_->waiting().add(process.ties->inputs_in_mail, process.name());
    const query::Row row{process.name(), cells_};
    if (!process.instance || !part_->passes_by_name(row)) return;
    if (!plan_.fields.empty()) {
        if (state.empty()) process.save_state(state);
        const bool is_planned = &process.instance.type() == type_;
        reader_->read(is_planned ? state.view() : in_planned_type(process, state.view()), cells_);
    }
    add(row);
}

void QueryRun::add(const query::Row& row) {
    constexpr std::size_t counted_at_once = 64 * limits::kib;
    part_->add(row);
    if (part_->bytes() > counted_bytes_ + counted_at_once) allowance_.hold(counted_bytes_ = part_->bytes());
}

// A hook is its author's code, which may only run in a step of every copy.
ByteView QueryRun::in_planned_type(const Process& process, ByteView state) {
    const ProcessType& earlier = process.instance.type();
    if (type_->program->has_same_state_as(earlier)) return state;
    const schema::Schema& from = earlier.program->schema();
    const schema::Schema& to = type_->program->schema();
    const schema::TypeId saved_as = earlier.description->state;
    if (std::exchange(converts_by_names_, &earlier) != &earlier &&
        find_upgrade_hook(from, saved_as, to, *type_->description))
        refuse_earlier_state(process, "it needs the upgrade hook");
    converted_.clear();
    if (const schema::Problem problem = transcode(from, saved_as, state, to, type_->description->state, converted_,
                                                  {.drops = drops_, .refuses_retyping = true}))
        refuse_earlier_state(process, *problem);
    return converted_.view();
}

void QueryRun::refuse_earlier_state(const Process& process, std::string_view why) const {
    if (!process.is_parked() || shard_.program != type_->program || shard_.conversion.left != 0)
        throw Failure("a deploy has yet to convert every state", Fault::passing);
    throw Failure(
        fmt::format("{} is parked with a state of an earlier module, and {}. Resume or kill it", process.name(), why));
}

void QueryRun::finish() {
    part_->write(stream_);
    part_.reset();
    allowance_.hold(stream_.size());
}

void QueryRun::fail(const Failure& failure) {
    part_.reset();
    allowance_.hold(0);
    stream_ = Buffer();
    write_failed_part(failure, stream_);
}

}  // namespace tandem::runtime
