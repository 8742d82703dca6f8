#include "runtime/resting.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tandem::runtime {
namespace {

// Beside a larger state the record hardly counts, and copying the state would.
constexpr std::size_t largest_block = 512;

struct Head {
    ByteView name;
    std::size_t type = 0;
    std::uint64_t events = 0;
    std::uint32_t audited_size = 0;
    std::uint16_t tally = 0;
    std::uint8_t audit_shift = 0;
};

bool can_rest(const Process& process) {
    const bool has_timers = process.timers && !process.timers->is_unused();
    const bool may_be_small = process.audited_size < largest_block && !process.outgrew_rest;
    return process.instance && may_be_small && !has_timers && !process.ties && !process.output;
}

}  // namespace

std::unique_ptr<Resting> Resting::pack(Process& process, Types& types, Buffer& scratch) {
    if (!can_rest(process)) return nullptr;
    auto type = std::ranges::find(types, &process.instance.type());
    if (type == types.end()) type = types.insert(type, &process.instance.type());
    scratch.clear();
    wire::put(scratch, Head{process.name, static_cast<std::size_t>(type - types.begin()), process.events,
                            process.audited_size, process.tally, process.audit_shift});
    process.rate.save(scratch);
    process.producers.save(scratch);
    process.instance.save(scratch);
    if (scratch.size() > largest_block) {
        process.outgrew_rest = true;
        scratch = Buffer();  // The state has grown since its audit, by any amount.
        return nullptr;
    }
    return std::unique_ptr<Resting>(new (scratch.view()) Resting(process.place, scratch.view()));
}

Resting::Resting(std::uint32_t at, ByteView bytes) : place(at), size_(static_cast<std::uint32_t>(bytes.size())) {
    bytes.copy(reinterpret_cast<char*>(this + 1), bytes.size());
}

Instance::Saved Resting::unpack(const Types& types, Process& process) const {
    wire::Reader in(bytes());
    const auto head = in.get<Head>();
    process.name = head.name;
    process.place = place;
    process.events = head.events;
    process.audited_size = head.audited_size;
    process.tally = head.tally;
    process.audit_shift = head.audit_shift;
    process.rate.load(in);
    process.producers.load(in);
    return {types[head.type], in.rest()};
}

std::unique_ptr<Process> Resting::wake(const Types& types) const {
    auto process = std::make_unique<Process>();
    const Instance::Saved saved = unpack(types, *process);
    if (const schema::Problem problem = process->instance.load(*saved.type, saved.state)) {
        throw std::runtime_error(fmt::format("the saved state of {} cannot be read: {}", process->name, *problem));
    }
    return process;
}

}  // namespace tandem::runtime
