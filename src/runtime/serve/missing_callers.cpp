#include "runtime/serve/missing_callers.hpp"

#include "base/protocol_11.hpp"
#include "runtime/flow/pressure.hpp"

namespace tandem::runtime {
namespace {

bool lacks_caller(const Event& mail) {
    return mail.cause == Cause::input && mail.sender.empty();
}

}  // namespace

bool would_read_missing_caller(const ShardState& shard, const Process& process, bool skips_first) {
    if (shard.protocol < since::named_callers || shard.program == nullptr || !shard.program->schema().reads_caller())
        return false;
    bool would = false;
    process.ties->mail.for_each(
        [&](const Event& mail) { would |= !std::exchange(skips_first, false) && lacks_caller(mail); });
    return would;
}

void name_missing_callers(Turn& turn, const request::NameCaller& named) {
    Process* const process = turn.shard.processes.find(named.process);
    if (process == nullptr || !process->is_parked()) return;
    Ties& ties = *process->ties;
    std::exchange(ties.mail, {}).for_each([&](Event mail) {
        if (lacks_caller(mail)) {
            mail.sender = named.caller;
            ties.mail_bytes += named.caller.size();
        }
        ties.mail.push_back(turn.workspace.spill, mail);
    });
    reconsider(turn, *process);
}

}  // namespace tandem::runtime
