#include "runtime/serve/serving.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/notice.hpp"
#include "runtime/consume/branches.hpp"
#include "runtime/consume/doubtful_tail.hpp"
#include "runtime/consume/refusal_queues.hpp"
#include "runtime/cut/restore.hpp"
#include "runtime/deploy/check.hpp"
#include "runtime/deploy/coming.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/survey.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/execute/input_checks.hpp"
#include "runtime/execute/inputs.hpp"
#include "runtime/execute/producer_deletion.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/execute/showing.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/outside/call_queues.hpp"
#include "runtime/outside/positions.hpp"
#include "runtime/outside/waits.hpp"
#include "runtime/serve/erasing.hpp"
#include "runtime/serve/guards.hpp"
#include "runtime/serve/listing.hpp"
#include "runtime/serve/logged_resumes.hpp"
#include "runtime/serve/missing_callers.hpp"
#include "runtime/serve/producer_listing.hpp"
#include "runtime/serve/resume_tallies.hpp"
#include "runtime/serve/skipping.hpp"
#include "runtime/snapshot/loadability.hpp"

namespace tandem::runtime {
namespace {

class Server {
public:
    Server(Turn& turn, Subscriber client, const wire::Reader& payload)
        : turn_(turn), shard_(turn.shard), client_(client), payload_(payload) {}

    void operator()(const request::Input& input) { take_input(turn_, client_, input, payload_.rest()); }

    void operator()(const request::Read& read) {
        if (read.with_state) settle_shown_state(turn_, read.process);
        if (turn_.outputs != nullptr) answer_read(read, limits::answer_bytes);
    }

    void operator()(const request::ReadPart& read) {
        if (read.offset == 0) settle_shown_state(turn_, read.process);
        if (turn_.outputs == nullptr) return;
        if (read.offset == 0) return answer_read({read.process}, limits::read_state_bytes);
        const auto send = [&](const answer::StatePart& part) { answer(part); };
        if (!turn_.workspace.held_state.serve(read.checksum, read.offset, shard_.now, send)) answer(answer::NotFound{});
    }

    void operator()(const request::Subscribe& asked) { subscribe(asked.process, asked.after, OutputLog::Page::whole); }
    void operator()(const request::SubscribeBriefly& asked) {
        subscribe(asked.process, asked.after, OutputLog::Page::brief);
    }

    void operator()(const request::Renew& /*renew*/) {
        answer(shard_.subscriptions.renew(client_.gateway, shard_.now));
    }

    void operator()(const request::Unsubscribe& unsubscribe) {
        shard_.subscriptions.remove({client_.gateway, unsubscribe.subscription}, shard_.processes);
    }

    void operator()(const request::ForgetProducer& forget) {
        if (const std::string_view service = service_counted_by(shard_, forget.producer); !service.empty())
            return refuse(fmt::format("that producer counts the calls to {}, whose keys would repeat", service));
        delete_producer(turn_, forget.producer);
        forget_positions(shard_, forget.producer);
        drop_refusal_queue(shard_, forget.producer);
        answer(answer::Done{});
    }

    void operator()(const request::ReleaseReplies& release) { (*this)(request::ReleaseOwnReplies{release}); }

    void operator()(const request::ReleaseOwnReplies& own) {
        const auto& [name, producer, through] = own.release;
        Process* const process = shard_.processes.find(name);
        if (process != nullptr && process->producers.owner(producer) == own.owner)
            process->producers.drop_replies(producer, through);
    }

    void operator()(const request::FindReply& find) { serve_reply(turn_, client_, find); }

    void operator()(const request::ReadLog& read) {
        if (!has_room_to_answer()) return;
        const Process* const process = shard_.processes.find_to_read(read.process);
        if (process != nullptr && process->has_log()) return answer(answer::Log{process->ties->log.lines});
        if (find_running(read.process) != nullptr) answer(answer::Log{});
    }

    void operator()(const request::FindNumbers& query) {
        if (is_being_deleted(shard_, query.producer)) return answer(answer::Numbers{});
        if (has_room_to_answer()) answer(find_numbers(shard_, query));
    }

    void operator()(const request::ListProducers& /*list*/) {
        if (has_room_to_answer()) answer(list_producers(shard_));
    }

    void operator()(const request::ListProducersInSlices& list) {
        if (!has_room_to_answer()) return;
        // After a split it begins again, since the child lists its own half.
        const std::uint64_t id = hash64(wire::encode(turn_.layout().edition_of(shard_.id)), list.id);
        const auto whole = turn_.workspace.producer_listings.go_on(shard_, {client_.gateway, id});
        whole ? answer(*whole) : answer(answer::Unfinished{});
    }

    void operator()(const request::List& list) {
        if (has_room_to_answer()) answer(list_processes(turn_, list));
    }

    void operator()(const request::Kill& kill) {
        const Transcriber& transcriber = turn_.workspace.transcriber;
        const bool found_none = transcriber.settles_inputs() && transcriber.find_killed(kill.process) == nullptr;
        const auto act = [&](Process& process) -> schema::Problem {
            kill_process(turn_, process);
            return std::nullopt;
        };
        command(kill.process, kill.once, "kill", act, found_none);
    }

    void operator()(const request::Cancel& cancel) {
        command(cancel.process, cancel.once, "cancel", [&](Process& process) { return cancel_waits(turn_, process); });
    }

    void operator()(const request::ListWaiting& list) {
        if (has_room_to_answer()) answer(list_waiting(turn_, list));
    }

    void operator()(const request::FinishCommandOfAll& finish) { finish_tally(turn_, client_, finish.once); }

    void operator()(const request::Erase& erase) { serve_erase(turn_, client_, erase); }

    void operator()(const request::Resume& resume) {
        command(resume.process, resume.once, resume.skip ? "skip" : "resume", [&](Process& process) {
            return resume_process(process, resume.skip ? FailedEvent::skip : FailedEvent::run_once);
        });
    }

    void operator()(const request::RunAgain& again) {
        command(again.process, again.once, "again",
                [&](Process& process) { return resume_process(process, FailedEvent::run_again); });
    }

    void operator()(const request::NameCaller& named) {
        name_missing_callers(turn_, named);
        answer(answer::Done{});
    }

    void operator()(const request::KeyResumeAll& key) { serve_resume_key(turn_, client_, key, fenced_at_); }

    void operator()(const request::Check& check) { answer_check(check, CheckFor::deploy); }
    void operator()(const request::DryCheck& dry) { answer_check(dry.check, CheckFor::answer); }
    void operator()(const request::KeepCheck& keep) {
        if (!keep.is_kept) return call_off_deploy(turn_, client_, keep.module);
        const bool stands = awaits_backup(shard_) || renew_check(shard_, client_, keep.module);
        stands ? answer(answer::Done{}) : answer(answer::NotFound{});
    }
    void operator()(const request::Unused& /*unused*/) { refuse("the request is of an unknown format"); }
    void operator()(const request::Prepare& prepare) { answer_deploy(prepare_module(turn_, prepare)); }
    void operator()(const request::PrepareIfFit& order) {
        const CheckOutcome outcome =
            awaits_backup(shard_) ? CheckOutcome{} : check_again_if_lapsed(turn_, client_, order);
        if (outcome.is_unfinished) return answer(answer::Unfinished{});
        answer_deploy(outcome.problem ? std::nullopt : prepare_module(turn_, order.prepare));
    }
    void operator()(const request::Switch& next) {
        const schema::Problem problem = switch_module(turn_, next);
        problem || convert_more_states(turn_) ? answer_deploy(problem) : answer(answer::Unfinished{});
    }
    void operator()(const request::WhichModules& /*which*/) { answer_deploy(std::nullopt); }

    void operator()(const request::TryLoading& trial) {
        LogIndex& tried_at = shard_.states_tried_at;
        if (tried_at > trial.since) return;
        tried_at = shard_.position.index;
        turn_.tries_loading = true;
    }

    void operator()(const request::OpenCut& open) {
        if (open.contents.is_backup() && shard_.is_deleting_producers()) {
            // Deletions may follow each other without end, so only a single one is waited for.
            if (shard_.deletions.size() == 1) return answer(answer::Unfinished{});
            finish_deleting_producers(turn_);
        }
        Cuts::serve(turn_, client_, open);
    }
    void operator()(const request::OpenQuery& open) {
        shard_.protocol >= since::queries ? Cuts::serve(turn_, client_, open) : answer(answer::Busy{});
    }
    void operator()(const request::AdvanceCut& advance) { Cuts::serve(turn_, client_, advance); }
    void operator()(const request::ReadCut& read) { Cuts::serve(turn_, client_, read); }
    void operator()(const request::Restore& restore) { serve_restore(turn_, client_, restore); }
    void operator()(const request::RestorePart& part) { serve_restore(turn_, client_, part); }
    void operator()(const request::ReadTable& read) { serve_table(turn_, client_, read); }
    void operator()(const request::SetTable& set) { serve_table(turn_, client_, set); }
    void operator()(const request::SetTableOnce& set) { serve_table(turn_, client_, set); }

    void operator()(const request::NextTable& next) {
        if (!shard_.tables) return answer(answer::NotFound{});
        const auto found = shard_.tables->current.upper_bound(next.after);
        if (found == shard_.tables->current.end()) return answer(answer::NotFound{});
        if (turn_.outputs != nullptr && turn_.outputs->size() > limits::answer_bytes) return answer(answer::Busy{});
        answer(answer::NamedTable{{found->first, found->second.version, found->second.value->message}});
    }

    void operator()(const request::AdoptTable& table) {
        if (table.message.empty() && shard_.id != 0) return answer(answer::Done{});  // It has been dropped.
        const auto& current = ensure(shard_.tables).current;
        if (const auto own = current.find(table.name); own == current.end() || own->second.version < table.version)
            load_table(shard_, {table.name, table.version, table.message}, turn_.workspace);
        answer(answer::Done{});
    }

    void operator()(const request::ListBranches& /*list*/) {
        shard_.branches.empty() ? answer(answer::Pauses{shard_.pauses}) : answer(answer::Branches{shard_.branches});
    }

    void operator()(const request::Revive& /*revive*/) { refuse("the request is malformed"); }
    void operator()(const request::ListTables& list) {
        if (has_room_to_answer()) answer(list_tables(shard_, list));
    }
    void operator()(const request::KeepTables& keep) { serve_table(turn_, client_, keep); }
    void operator()(const request::RepeatErasures& repeat) { serve_erase(turn_, client_, repeat); }
    void operator()(const request::RepeatEarlierErasures& repeat) { serve_erase(turn_, client_, repeat); }
    void operator()(const request::EraseInRestore& erase) { serve_restore(turn_, client_, erase); }
    void operator()(const request::FindLogEnd& /*find*/) {
        is_in_a_split(shard_, turn_.workspace) ? answer(answer::Busy{}) : answer(answer::Erased{shard_.position});
    }
    void operator()(const request::ReadRemains& read) { answer(remains_of(shard_, read)); }

    void operator()(const request::PutConsumer& put) {
        if (const schema::Problem problem = check_new_consumer(turn_, put.spec)) return refuse(*problem);
        serve_consumer(turn_, client_, put);
    }
    void operator()(const request::ReadBacklog& read) { serve_consumer(turn_, client_, read); }
    void operator()(const request::FollowBacklog& follow) { serve_consumer(turn_, client_, follow); }
    void operator()(const request::Acknowledge& acknowledge) { serve_consumer(turn_, client_, acknowledge); }
    void operator()(const request::DeleteConsumer& deletion) { serve_consumer(turn_, client_, deletion); }
    void operator()(const request::ListConsumers& /*list*/) {
        if (turn_.outputs != nullptr) answer(answer::Backlogs{summarize_backlogs(shard_, turn_.workspace)});
    }
    void operator()(const request::ListRefusalQueues& /*list*/) {
        if (has_room_to_answer()) answer(answer::Backlogs{list_refusal_queues(shard_)});
    }
    void operator()(const request::RaiseStamps& raise) {
        raise_stamps(turn_, raise.to);
        answer(answer::Backlog{.latest = highest_stamp(shard_, shard_.now)});
    }

    void operator()(const request::FollowPart& follow) { serve_consumer(turn_, client_, follow); }
    void operator()(const request::AcknowledgePart& acknowledge) { serve_consumer(turn_, client_, acknowledge); }
    void operator()(const request::RaisePosition& raise) { serve_position(turn_, client_, raise); }
    void operator()(const request::RaiseOwnPosition& raise) { serve_position(turn_, client_, raise); }
    void operator()(const request::ReadPosition& read) { serve_position(turn_, client_, read); }

    void operator()(const request::TakeCalls& take) { serve_calls(turn_, client_, take); }
    void operator()(const request::AnswerCall& outcome) { serve_calls(turn_, client_, outcome); }
    void operator()(const request::ListCalls& list) { serve_calls(turn_, client_, list); }

    void operator()(const request::Fenced& fenced) {
        using enum RecentCommands::Verdict;
        RecentCommands& recent = shard_.commands;
        const RecentCommands::Verdict verdict = recent.take(fenced, shard_.now);
        if (verdict == is_late) {
            return answer(Fence{recent.version_of(fenced.subject), shard_.now});
        }
        // The producer may have started from 1 again since, and must not be forgotten a second time.
        const bool forgets =
            wire::Reader(fenced.command).varint() == wire::tag_of<request::Any, request::ForgetProducer>;
        if (verdict == is_repeat && forgets) return answer(answer::Done{});
        fenced_at_ = fenced.fence.value_or(Fence{}).time;
        serve_inner(fenced.command);
    }

    void operator()(const request::Guarded& guarded) {
        is_guarded_ = true;
        is_one_of_all_ = guarded.parked_by.has_value();
        if (passes_guard(turn_, client_, guarded)) serve_inner(guarded.command);
    }

    void refuse(std::string_view detail) { answer(answer::Refused{detail}); }

private:
    enum class FailedEvent : std::uint8_t { run_once, run_again, skip };

    void answer(const auto& answer) { turn_.answer(client_, answer); }

    void serve_inner(ByteView command) {
        wire::Reader reader(command);
        if (!wire::read_frame<request::Any>(reader, *this)) refuse("the request is malformed");
    }

    schema::Problem resume_process(Process& process, FailedEvent failed) {
        const std::optional<Parked> parked = process.ties ? process.ties->parked : std::nullopt;
        if (!parked) return "the process is not parked";
        if (parked->ends_by_itself()) return parked->reason;
        if (auto outcome = replay_resume_of_later_event(turn_, process)) return std::move(*outcome);
        const EarlierRun* const earlier = find_earlier_run(shard_, process.name());
        if (failed == FailedEvent::run_once && earlier != nullptr && (!earlier->ended || earlier->went_further))
            return rerun_is_unsafe;
        const bool skips_first =
            failed == FailedEvent::skip && (parked->why == Parked::Why::event || earlier != nullptr);
        if (is_guarded_ && would_read_missing_caller(shard_, process, skips_first)) return caller_is_missing;
        if (process.instance) {
            if (schema::Problem problem = upgrade(turn_, process)) return problem;
            // Undoing an event may have left some copies with the bytes, and others with the object.
            if (schema::Problem problem = try_loading(turn_, process.place)) return problem;
        }
        log_resume(turn_, process, skips_first);
        if (failed == FailedEvent::skip && earlier != nullptr) forget_skips_of_unset_timers(turn_, process);
        if (failed != FailedEvent::run_once) forget_earlier_run(shard_, process.name());
        tell_fate(turn_.workspace.observer, process, Observer::Fate::resumed);
        if (skips_first) skip_failed_event(turn_, process);
        unpark(turn_, process);
        return std::nullopt;
    }

    // For an answer that may be large. False if this copy sends none, or has answered Busy.
    bool has_room_to_answer() {
        if (turn_.outputs == nullptr) return false;
        if (turn_.outputs->size() <= limits::answer_bytes) return true;
        answer(answer::Busy{});
        return false;
    }

    void subscribe(ByteView name, std::optional<RecordNumber> after, OutputLog::Page page) {
        if (const schema::Problem problem = check_name(turn_, name)) return refuse(*problem);
        shard_.subscriptions.remove(client_, shard_.processes);
        Process* const known = shard_.processes.find_to_read(name);
        Process& process = known != nullptr && known->output ? *known : shard_.processes.find_or_add(name);
        const OutputLog& log = shard_.output_of(process).log;
        const answer::Subscribed backlog = log.read(after.value_or(log.latest()), shard_.id_offset, page);
        if (!backlog.more) shard_.subscriptions.add(client_, process, shard_.now);
        if (backlog.records.empty() || has_room_to_answer()) answer(backlog);
    }

    void answer_read(const request::Read& read, std::size_t most_bytes) {
        const Process* const process = find_running(read.process);
        if (process == nullptr) return;
        if (read.with_state && turn_.outputs->size() > limits::answer_bytes) return answer(answer::Busy{});
        Buffer state;
        if (read.with_state && process->instance) process->save_state(state);
        if (state.size() > most_bytes) {
            return refuse(fmt::format("its state of {} bytes is over the {} MiB that can be read", state.size(),
                                      most_bytes / limits::mib));
        }
        const Program* const program = process->instance ? process->instance.type().program : shard_.program;
        const answer::State whole{summarize(turn_, *process, Detail::full),
                                  program == nullptr ? ModuleHash{} : program->hash(), state.view()};
        if (state.size() <= limits::answer_bytes) return answer(whole);
        answer_first_part(whole, std::move(state));
    }

    void answer_first_part(const answer::State& whole, Buffer state) {
        HeldState& held = turn_.workspace.held_state;
        if (held.is_in_use(shard_.now)) return answer(answer::Busy{});
        held.serve(held.hold(std::move(state)), 0, shard_.now, [&](answer::StatePart first) {
            first.part.process = whole.process;
            first.part.module = whole.module;
            answer(first);
        });
    }

    // Returns null once it has answered.
    const Process* find_running(std::string_view name) {
        const Process* const process = shard_.processes.find_to_read(name);
        if (process != nullptr && process->is_shown()) return process;
        answer(answer::NotFound{});
        return nullptr;
    }

    // A refusal is kept as a success is, or a late copy of a command that the operator saw fail could still take
    // effect.
    void command(std::string_view name, ProducerId once, std::string_view verb, const auto& act,
                 bool primary_found_none = false) {
        const KeyId key = key_of_command(once);
        const InputDigest digest = digest_from(hash64(verb));
        if (!shard_.keys.contains(name, key)) {
            Buffer outcome;
            if (Process* const process = shard_.processes.find(name);
                primary_found_none || process == nullptr || !process->is_alive()) {
                wire::put_frame<answer::Any>(outcome, answer::NotFound{});
            } else {
                const schema::Problem problem = act(*process);
                if (is_one_of_all_ && problem != nothing_waits) tally_resume(turn_, once, problem);
                if (!problem) shard_.processes.tidy(*process);
                problem ? wire::put_frame<answer::Any>(outcome, answer::Refused{*problem})
                        : wire::put_frame<answer::Any>(outcome, answer::Done{});
            }
            shard_.keys.add(name, key, digest, outcome.view(), shard_.served());
        }
        const Key use = shard_.keys.find(name, key).value_or(Key{});
        if (use.had_other_input(digest)) return answer(answer::Reused{});
        // The process has been erased since.
        if (use.reply.empty() || use.reply == forgotten_notice()) return answer(answer::NotFound{});
        wire::for_each_frame<answer::Any>(use.reply, [&](const auto& outcome) { answer(outcome); });
    }

    void answer_check(const request::Check& check, CheckFor purpose) {
        if (awaits_backup(shard_)) return answer_deploy(std::nullopt);
        if (!convert_more_states(turn_)) return answer(answer::Unfinished{});
        if (!has_settled(shard_)) return answer(answer::Busy{});
        const CheckOutcome outcome = check_deploy(turn_, client_, check, purpose);
        outcome.is_unfinished ? answer(answer::Unfinished{}) : answer_deploy(outcome.problem);
    }

    void answer_deploy(const schema::Problem& problem) {
        if (problem) return refuse(*problem);
        answer::Modules modules{.known = shard_.ran};
        if (shard_.program != nullptr) modules.current = shard_.program->hash();
        if (shard_.prepared != nullptr) {
            const ModuleHash prepared = shard_.prepared->hash();
            modules.prepared = prepared;
            if (std::ranges::count(modules.known, prepared) == 0) modules.known.push_back(prepared);
        }
        // Some gateway asks for these every few seconds, whereas the one that brought the trace may have died.
        turn_.answer(client_, modules, /*tells_of_trace=*/true);
    }

    Turn& turn_;
    ShardState& shard_;
    Subscriber client_;
    const wire::Reader& payload_;
    WallTime fenced_at_ = shard_.now;
    bool is_guarded_ = false;     // As every resume is that comes through a gateway.
    bool is_one_of_all_ = false;  // The request is a part of a command on all processes.
};

}  // namespace

void serve(Turn& turn, const event::Request& request) {
    if ((turn.shard.hold || turn.shard.is_settling) &&
        !admit_while_held(turn, {request.origin, request.id}, request.payload))
        return;
    wire::Reader reader(request.payload);
    Server server(turn, {request.origin, request.id}, reader);
    if (!wire::read_frame<request::Any>(reader, server)) server.refuse("the request is malformed");
}

}  // namespace tandem::runtime
