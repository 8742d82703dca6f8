// What a primary does when a handler fails or its copies differ. verdict.hpp weighs the evidence.
#include "base/rare.hpp"
#include "replication/log/primary.hpp"

namespace tandem {

void Primary::note_own_difference() {
    if (const auto& own = replica_.difference(); own && !replica_.fault())
        inherited_differences_.note(lane_.self.box, *own, replicator_->first_of_term());
}

void Primary::judge_differences() {
    note_own_difference();
    const std::string* process = find_divergent(replica_, *replicator_, divergence_logged_at_);
    if (process == nullptr && replicator_->term_has_committed())
        process = inherited_differences_.find_divergent(std::max(divergence_logged_at_, replica_.latest_verdict()));
    if (process != nullptr) {
        TANDEM_RARE("a process that is not deterministic parks");
        const std::string reason =
            *process + " is not deterministic: its copies came to differ. The status has an alert that names the event";
        log(event::Divergence{*process, reason});
        seal();
        divergence_logged_at_ = replica_.log().last();
    }
    if (replica_.log().committed() < divergence_logged_at_) return;  // A repair from before that might differ again.
    const std::optional<BoxId> odd = find_odd_copy(lane_, replica_, *replicator_);
    if (odd == lane_.self.box) {
        TANDEM_RARE("a primary is outvoted");
        replica_.mark_damaged("it led, and all the backups agree on another state");
    } else if (odd) {
        replicator_->repair(*odd);
    }
}

void Primary::judge_own_fault() {
    const Verdict verdict = judge_fault(lane_, replica_, *replicator_);
    if (verdict == Verdict::own_copy_is_at_fault) {
        // As a backup it may have run ahead, into an event that the transcript tells to wait.
        if (const Step step = replica_.fault()->step; step.index <= replica_.transcripts().committed_through())
            return replica_.on_fault_not_shared(step);
        TANDEM_RARE("fault not reproduced");
        return replica_.mark_damaged("a handler failed here, and not on a backup");
    }
    const auto& fault = replica_.fault();
    if (verdict != Verdict::park || park_logged_ == fault->step || replica_.retry_what_ran_before()) return;
    TANDEM_RARE("process parked");
    park_logged_ = fault->step;
    const event::Park park = *fault;
    seal();
    log(park);
    seal();
}

}  // namespace tandem
