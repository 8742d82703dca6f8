#include "gateway/dispatch/erasure_guard.hpp"

#include "protocol/input_notes.hpp"

namespace tandem {
namespace {

// A probe passes for an input that only an earlier module accepts, so a shard of any protocol can judge it: it answers
// a repeat as usual, and refuses anything else with this text.
constexpr std::string_view body_is_needed = input_note::Outdated::body_is_needed;

}  // namespace

void ErasureGuard::on_map(const Map& map) {
    if (map.version < version_) return;
    if (has_missed_names(map)) {
        is_behind_ = true;
        behind_since_ = map.version;
    }
    version_ = map.version;
    announced_ = map.since_11().guarded;
    for (const wire::Fixed64 name : announced_.latest) names_.insert(static_cast<std::uint64_t>(name));
    for (const ErasedProcess& process : map.later.since_9.erased)
        names_.insert(static_cast<std::uint64_t>(process.hash));
    catch_up();
}

bool ErasureGuard::has_missed_names(const Map& map) const {
    const GuardedNames& announced = map.since_11().guarded;
    if (announced.restored_in != announced_.restored_in) return true;
    if (announced.missed_since(announced_.count) > announced.latest.size()) return true;
    const std::vector<ErasedProcess>& listed = map.later.since_9.erased;
    return listed.size() >= erasures_always_listed && !names_.contains(static_cast<std::uint64_t>(listed[0].hash));
}

void ErasureGuard::catch_up() {
    if (!is_behind_ || !gather_ || std::exchange(is_gathering_, true)) return;
    gather_(behind_since_, [this, since = behind_since_](const AllErasures& all) {
        is_gathering_ = false;
        if (all) {
            for (const LedgerEntry& entry : *all) names_.insert(static_cast<std::uint64_t>(entry.process.hash));
            is_behind_ = since != behind_since_;
        }
        catch_up();
    });
}

// A probe's answer counts only until the name is erased again, since the body may by then be of the erased life.
bool ErasureGuard::must_probe(ByteView process, Clearance& clearance) const {
    const std::uint64_t name = hash64(process);
    if (!is_behind_ && !names_.contains(name)) return false;
    if (clearance.stage == Clearance::Stage::cleared &&
        !announced_.may_have_named_since(clearance.probed_at, wire::Fixed64{name}))
        return false;
    clearance = {announced_.count, Clearance::Stage::probed};
    return true;
}

std::optional<ByteView> ErasureGuard::probe_for(ByteView request, Clearance& clearance) {
    wire::Reader reader(request);
    const std::uint64_t tag = reader.varint();
    probe_.clear();
    if (tag == wire::tag_of<request::Any, request::Input>) {
        const auto input = reader.get<request::Input>();
        if (must_probe(input.process, clearance)) put_probe(input, reader.rest());
    } else if (tag == wire::tag_of<request::Any, request::AnswerCall>) {
        // A shard first looks whether the answer is for an erased life, and only then objects that it names no module.
        const auto outcome = reader.get<request::AnswerCall>();
        if (must_probe(outcome.process, clearance))
            wire::put_frame<request::Any>(probe_,
                                          request::AnswerCall{outcome.process, outcome.ask, outcome.to, outcome.since});
    }
    if (!probe_.empty()) return probe_.view();
    if (clearance.stage == Clearance::Stage::probed) clearance = {};
    return std::nullopt;
}

void ErasureGuard::put_probe(request::Input input, ByteView notes) {
    InputNotes read;
    if (!read.read(notes)) return;
    if (input.message.empty() && read.outdated.empty() && read.alternative.message.empty()) return;  // A blank.
    if (read.digest == 0) read.digest = digest_from(hash64(input.message));
    input.message = {};
    read.outdated = body_is_needed;
    read.read_by = std::nullopt;
    read.alternative = {};
    wire::put_frame<request::Any>(probe_, input);
    read.put(probe_);
}

bool ErasureGuard::asks_for_body(const answer::Any& answer, bool is_input) {
    if (!is_input) return std::holds_alternative<answer::Modules>(answer);
    const auto* const refused = std::get_if<answer::Refused>(&answer);
    return refused != nullptr && refused->detail == body_is_needed;
}

}  // namespace tandem
