#include "runtime/execute/inputs.hpp"

#include <algorithm>

#include "base/protocol_11.hpp"
#include "base/protocol_12.hpp"
#include "protocol/sender_limits.hpp"
#include "runtime/all/broadcast_mail.hpp"
#include "runtime/consume/refusal_queues.hpp"
#include "runtime/cut/restore.hpp"
#include "runtime/deploy/check.hpp"
#include "runtime/deploy/deploy.hpp"
#include "runtime/deploy/versions.hpp"
#include "runtime/execute/batch_line.hpp"
#include "runtime/execute/delivery.hpp"
#include "runtime/execute/input_checks.hpp"
#include "runtime/execute/kept_refusal.hpp"
#include "runtime/execute/producer_deletion.hpp"
#include "runtime/execute/producer_expiry.hpp"
#include "runtime/execute/repeat_check.hpp"
#include "runtime/execute/replies.hpp"
#include "runtime/flow/pressure.hpp"
#include "runtime/flow/turn_order.hpp"
#include "runtime/outside/positions.hpp"
#include "runtime/serve/erasing.hpp"
#include "runtime/serve/serving.hpp"

namespace tandem::runtime {
namespace {

constexpr const char* unloadable = "the module refuses a value in the message: its SavedAs::load threw";
constexpr const char* missed_its_turn = "when its turn came, the input was invalid or did not start its process";

ModuleHash running_module(const ShardState& shard) {
    return shard.program == nullptr ? ModuleHash{} : shard.program->hash();
}

// The gateway has seen a deploy go ahead before this shard has. Converting the input back would lose its new fields.
bool must_await_switch(const ShardState& shard, const request::Input& input) {
    if (shard.prepared == nullptr) return false;
    const auto accepted_by = [&](const ProcessType* type) {
        return type != nullptr && type->find_accepted(input.message) != nullptr;
    };
    return !accepted_by(shard.type_of(input.process)) && accepted_by(shard.prepared->type_of(input.process));
}

// Whether the handler would see the input at once. Its own decoding is then the only check needed.
bool is_ready_for(const ShardState& shard, const Process* process, ByteView message) {
    if (process == nullptr || !process->instance || process->is_behind() || message.size() > limits::message_bytes)
        return false;
    if (shard.hold || is_left_behind(shard, *process)) return false;
    const ProcessType::Accepted* const accepted = process->instance.type().find_accepted(message);
    return accepted != nullptr && !accepted->may_arrive_changed;
}

// Why an input that is no repeat is not taken.
using Objection = std::variant<answer::Busy, answer::Modules, answer::Refused, answer::NotFound, answer::Full>;

bool is_final(const Objection& objection) {
    return !std::holds_alternative<answer::Busy>(objection) && !std::holds_alternative<answer::Modules>(objection);
}

class Arrival {
public:
    [[gnu::always_inline]] Arrival(Turn& turn, Subscriber client, const request::Input& input, const InputNotes& notes,
                                   OwnerId owner)
        : turn_(turn),
          shard_(turn.shard),
          transcriber_(turn.workspace.transcriber),
          client_(client),
          input_(input),
          notes_(notes),
          owner_(owner),
          line_(shard_, client.gateway, input, notes.in_batch,
                shard_.protocol >= (input.has_key() ? since::ordered_keys : since::ordered_refusals)),
          process_(shard_.processes.find(input.process, turn.addressee_place)),
          key_(notes.key == KeyId{} ? KeyId{input.producer} : notes.key),
          digest_(notes.digest != 0 ? notes.digest : digest_from(hash64(input.message))) {}

    void take() {
        if (shard_.is_deleting_producers() && waits_for_deletion()) [[unlikely]]
            return turn_away(answer::Busy{}, /*was_tried=*/false);
        if (!(input_.seq == 0 ? has_new_key() : has_next_number())) return;
        const std::optional<Objection> objection = judge();
        if (transcriber_.settles_inputs()) return obey_log(objection);
        if (objection) return turn_away(*objection, /*was_tried=*/false);
        if (only_uses_number()) return take_blank();
        shard_.hold || waits_ ? apply_or_keep() : try_to_apply();
    }

    void answer_held() {
        if (input_.seq == 0 ? find_key().has_value() : may_repeat_its_number()) note_repeat();
        answer(answer::Held{});
    }

private:
    void answer(const auto& answer) {
        line_.on_answer(answer);
        turn_.answer(client_, answer, needs_purge_);
    }

    bool waits_for_deletion() {
        if (input_.seq == 0 || !is_being_deleted(shard_, input_.producer)) return false;
        if (!transcriber_.settles_inputs() || transcriber_.find_turned_away() != nullptr) return true;
        finish_deleting_producers(turn_);  // This copy has more processes than the primary had.
        process_ = shard_.processes.find(input_.process);
        return false;
    }

    // For an input that is no repeat. If there is no objection, its process has a record afterwards.
    std::optional<Objection> judge() {
        if (line_.must_wait()) [[unlikely]]
            return line_.is_behind_refusal() ? objection_behind_refusal() : answer::Busy{};
        if (notes_.read_by && notes_.read_by != running_module(shard_)) return objection_to_other_module();
        if (!notes_.outdated.empty()) return answer::Refused{notes_.outdated};
        if (auto objection = look_for_room()) return objection;
        if (only_uses_number()) {
            if (schema::Problem problem = check_name(turn_, input_.process)) return refusal(std::move(*problem));
            process_ = &shard_.processes.find_or_add(input_.process);
            return std::nullopt;
        }
        if (process_ != nullptr && process_->has_holds()) query_holds(turn_, *process_);
        const bool is_behind_others = has_inputs_ahead();
        if (is_behind_others) [[unlikely]] {
            if (!turn_.has_old_rules) shard_.waited_at.emplace(input_.process);
            if (turn_.has_old_rules || !process_->has_only_inputs_in_mail()) return answer::Busy{};
            if (notes_.follows && may_be_full_of_replies_by_its_turn()) return answer::Busy{};
        }
        if (is_overloaded() || must_await_switch(shard_, input_)) return answer::Busy{};
        if (shard_.consumers && has_full_refusal_queue(turn_, input_.producer, notes_.owner())) return answer::Busy{};
        if ((turn_.is_watchful || is_behind_others) && !schedule()) return answer::Busy{};
        if (waits_ || !is_ready_for(shard_, process_, input_.message)) {
            if (shard_.consumers && would_feed_full_backlog()) return answer::Busy{};
            if (schema::Problem problem = check_input(turn_, input_)) return refusal(std::move(*problem));
            if (schema::Problem problem = decode_on_trial()) return refusal(std::move(*problem));
            if (!finds_it_running() && !starts_on(turn_, *shard_.type_of(input_.process), input_.message))
                return answer::NotFound{};
            if (will_be_kept() && !may_wait_through_deploys(turn_, input_)) return answer::Busy{};
            process_ = &shard_.processes.find_or_add(input_.process);
        }
        if (!line_.has_missed_its_turn()) return std::nullopt;
        tidy_unless_started();
        return answer::Refused{missed_its_turn};
    }

    // It cannot be taken yet, so this looks only for the refusals that need no record of its process.
    [[gnu::noinline]] Objection objection_behind_refusal() {
        if ((notes_.read_by && notes_.read_by != running_module(shard_)) || shard_.prepared != nullptr)
            return answer::Busy{};
        if (!notes_.outdated.empty()) return answer::Refused{notes_.outdated};
        if (only_uses_number() || finds_it_running() || check_input(turn_, input_)) return answer::Busy{};
        if (starts_on(turn_, *shard_.type_of(input_.process), input_.message)) return answer::Busy{};
        return answer::NotFound{};
    }

    // False if it must wait at its gateway.
    [[gnu::noinline]] bool schedule() {
        const InputFate fate = schedule_input(turn_, input_.process, process_, as_event());
        waits_ = fate == InputFate::waits;
        return fate != InputFate::is_turned_away;
    }

    answer::Refused refusal(std::string why) { return {turn_.workspace.refusal = std::move(why)}; }

    void turn_away(const Objection& objection, bool was_tried) {
        transcriber_.note_turned_away(is_final(objection), was_tried);
        if (const std::optional<ByteView> kept = keep_refusal(objection)) return answer(answer::Saved{*kept});
        std::visit([&](const auto& each) { answer(each); }, objection);
    }

    std::optional<ByteView> keep_refusal(const Objection& objection) {
        const auto* const refused = std::get_if<answer::Refused>(&objection);
        if (!notes_.keeps_refusal || (refused == nullptr && !std::holds_alternative<answer::NotFound>(objection)))
            return std::nullopt;
        return KeptRefusal(turn_, input_.process, notes_).keep(refused == nullptr ? cannot_start : refused->detail);
    }

    // A handler that is not deterministic can leave this copy with another objection than the primary's, or with none.
    // Clients have acted on the primary's answer, so that counts.
    void obey_log(const std::optional<Objection>& own) {
        const line::TurnedAway* const logged = transcriber_.find_turned_away();
        if (logged == nullptr) {
            if (own) process_ = &shard_.processes.find_or_add(input_.process);
            return only_uses_number() ? take_blank() : apply_or_keep();
        }
        if (own && is_final(*own) == logged->is_final) return turn_away(*own, logged->was_tried);
        if (!own && logged->was_tried && !process_->is_parked()) return try_to_apply();
        if (!own) tidy_unless_started();
        if (const answer::Refused refused{missed_its_turn}; logged->is_final)
            keep_refusal(refused) ? line_.on_answer(answer::Saved{}) : line_.on_answer(refused);
        answer(answer::Busy{});
    }

    void tidy_unless_started() {
        if (!process_->instance) shard_.processes.tidy(*process_);
    }

    [[nodiscard]] bool only_uses_number() const { return input_.message.empty() && input_.seq != 0; }

    // A running process is pressed once it has fed the consumer. One that has yet to start would escape that.
    [[nodiscard]] bool would_feed_full_backlog() const {
        return !finds_it_running() && has_full_backlog_for(turn_, input_.process);
    }

    [[nodiscard]] bool is_overloaded() const {
        if (transcriber_.bytes_so_far() > limits::transcript_bytes) return true;
        if (shard_.respite.covers(input_.process, input_.message)) return true;
        return process_ != nullptr &&
               (process_->pressed || process_->awaits_deploy() ||
                (!shard_.hold && must_input_wait(*process_, input_)) ||
                (turn_.has_old_rules && process_->ties && process_->ties->paced.has_had_its_inputs()));
    }

    // Once a message has come behind them, no new input joins them. So the wait ends however many the process gets.
    [[nodiscard]] bool has_inputs_ahead() const {
        if (process_ == nullptr || !process_->is_behind() || shard_.hold) return false;
        if (process_->awaits_deploy()) return process_->ties->inputs_in_mail != 0;
        if (process_->is_parked()) return false;
        return process_->is_working_off_inputs() || has_spent_timer_first(shard_, *process_);
    }

    [[nodiscard]] bool finds_it_running() const {
        return process_ != nullptr && (shard_.hold ? process_->is_alive() : process_->is_running());
    }

    [[nodiscard]] bool will_be_kept() const {
        return shard_.hold || waits_ || (process_ != nullptr && process_->is_parked());
    }

    // After `check_input`. A handler's own decoding would not notice that it loses something, and that of a parked
    // process would come only once the input had been acknowledged.
    schema::Problem decode_on_trial() {
        const ProcessType& type = *shard_.type_of(input_.process);
        const bool is_accepted = type.find_accepted(input_.message) != nullptr;
        const ByteView message = is_accepted ? input_.message : turn_.workspace.converted.view();
        if (!will_be_kept() && !type.find_accepted(message)->may_arrive_changed) return std::nullopt;
        return check_decodable(turn_, type, message, rules_for_clients());
    }

    // With no reply kept, it may be among the inputs that have yet to run.
    void acknowledge_repeat(const auto& repeat) {
        if (!repeat.reply.empty() || !has_inputs_ahead()) return acknowledge(repeat);
        if (turn_.has_old_rules || process_->is_parked()) return answer(answer::Withheld{});
        if (!process_->ties->waiting_inputs.contains(as_event().input_id())) return acknowledge(repeat);
        // A pushed answer could not say that nothing was compared.
        if (!std::is_same_v<decltype(repeat), const answer::Duplicate&>) return answer(answer::Withheld{});
        answer_queued(/*is_repeat=*/true);
    }

    // Its answer must tell what its handler did, and so comes only then.
    void answer_queued(bool is_repeat) {
        shard_.waited_at.emplace(input_.process);
        if (turn_.outputs != nullptr)
            process_->ties->waiting_inputs.set_caller(as_event().input_id(), {client_.gateway, client_.id, is_repeat});
        answer(answer::Queued{});
    }

    // Converting it would keep the other module's defaults, and its meaning of each enumerator's number.
    [[nodiscard]] Objection objection_to_other_module() const {
        if (shard_.prepared != nullptr && notes_.read_by == shard_.prepared->hash()) return answer::Busy{};
        return answer::Modules{running_module(shard_)};
    }

    // A reply is kept, so it can wait here while large answers leave. Sent all at once, they would overflow a link.
    void acknowledge(auto acknowledgement) {
        if ((process_ != nullptr && process_->is_parked()) || shard_.hold || is_sealed(acknowledgement.reply))
            [[unlikely]] {
            acknowledgement.reply = reply_to_tell(turn_, client_.gateway, process_, acknowledgement.reply);
        }
        must_withhold(turn_, acknowledgement.reply) ? answer(answer::Withheld{}) : answer(acknowledgement);
    }

    [[nodiscard]] RepeatCheck repeat_check() const { return {shard_, input_, notes_, process_, digest_}; }

    [[nodiscard]] std::optional<Key> find_key() const {
        if (std::optional<Key> use = shard_.keys.find(input_.process, key_)) return use;
        if (notes_.keeps_refusal) return std::nullopt;
        // As 0.4.0 kept it, whose client libraries had no keys.
        return shard_.keys.find(input_.process, KeyId{input_.producer});
    }

    [[nodiscard]] bool may_repeat_its_number() const {
        if (process_ == nullptr || input_.seq > process_->producers.numbering(input_.producer).seq) return false;
        return denial().empty() && !repeat_check().had_other_input().value_or(false);
    }

    // These four answer the input if they return false. What they look at, no handler can change.
    [[gnu::noinline]] bool has_new_key() {
        const std::optional<Key> use = find_key();
        if (!use) return !notes_.keeps_refusal || has_no_kept_refusal();
        note_repeat();
        const bool is_other = repeat_check().differs([&](InputDigest digest) { return use->had_other_input(digest); });
        is_other ? answer(answer::Reused{}) : acknowledge_repeat(answer::Duplicate{use->reply});
        return false;
    }

    bool has_no_kept_refusal() {
        const std::optional<ByteView> kept = KeptRefusal(turn_, input_.process, notes_).find();
        if (kept) answer(answer::Duplicate{*kept});
        return !kept;
    }

    bool has_next_number() {
        const std::uint64_t next = 1 + (process_ == nullptr ? 0 : process_->producers.numbering(input_.producer).seq);
        if (const std::string_view denied = denial(); !denied.empty()) [[unlikely]] {
            answer(answer::Refused{denied});
        } else if (input_.seq >= next && has_expired(shard_, input_.producer, notes_.producer)) {
            answer(answer_to_expired(shard_, input_.producer, notes_.producer));
        } else if (notes_.follows && process_ != nullptr && process_->producers.is_disputed(input_.producer)) {
            // It may follow the input that reused a number, and then must not be applied. If not, it is sent again.
            answer(answer::Busy{});
        } else if (input_.seq == next) {
            return true;
        } else if (input_.seq > next) {
            if (notes_.skips) return skips_numbers(*notes_.skips, next);
            answer(answer::Gap{next});
        } else {
            answer_for_used_number(next);
        }
        return false;
    }

    // Empty unless the producer is another token's.
    [[nodiscard]] std::string_view denial() const {
        if (notes_.skips && is_anothers_position(shard_, input_.producer, notes_.skips->reach, owner_))
            return producer_has_other_owner;
        if (process_ == nullptr) return {};
        const Producers& producers = process_->producers;
        if (const OwnerId owner = producers.owner(input_.producer); owner != OwnerId::nobody)
            return owner == owner_ ? std::string_view() : producer_has_other_owner;
        const std::optional<ByteView> last = limits_.empty() ? std::nullopt : producers.limits(input_.producer);
        return last && !SenderLimits(limits_).covers(SenderLimits(*last)) ? producer_is_anothers : std::string_view();
    }

    [[nodiscard]] std::uint64_t position_reached(const input_note::Skips& skips) const {
        const std::uint64_t shared = position_of(shard_, input_.producer, skips.reach);
        if (limits_.empty()) return shared;
        return std::max(shared, position_of(shard_, input_.producer, SenderLimits(limits_).own_reach(skips.reach)));
    }

    // Those between belong to other processes, unless this one lacks an earlier input.
    [[gnu::noinline]] bool skips_numbers(const input_note::Skips& skips, std::uint64_t next) {
        if (const schema::Problem problem = check_name(turn_, input_.process)) {
            answer(answer::Refused{*problem});
        } else if (skips.after >= next || position_reached(skips) < skips.position) {
            answer(answer::Gap{std::max(skips.after, next)});
        } else {
            skips_ = true;
            return true;
        }
        return false;
    }

    // It is not applied, but it is in the log all the same, and its first copy may have been erased.
    void note_repeat() {
        if (input_.message.empty() || shard_.protocol >= since::guarded_erasures) return;
        needs_purge_ = input_.seq == 0 ? lately_erased_at(shard_, input_.process).has_value()
                                       : process_->producers.was_erased(input_.producer, input_.seq);
        if (needs_purge_) turn_.note_erased_trace();
    }

    void answer_for_used_number(std::uint64_t next) {
        Producers& producers = process_->producers;
        const std::optional<bool> is_other = repeat_check().had_other_input();
        if (!is_other.value_or(false)) note_repeat();
        producers.set_disputed(input_.producer, is_other.value_or(false));
        if (!is_other && is_unvouched()) return answer(answer::Unvouched{next});
        const ByteView reply = producers.reply_for(input_.producer, input_.seq, owner_);
        if (!is_other) return acknowledge_repeat(answer::Uncompared{reply, next});
        *is_other ? answer(answer::Reused{next}) : acknowledge_repeat(answer::Duplicate{reply});
    }

    [[nodiscard]] bool is_unvouched() const { return notes_.is_unvouched && shard_.protocol >= since::vouched_repeats; }

    std::optional<Objection> look_for_room() {
        if (input_.seq == 0) {
            std::optional<std::string> full = shard_.keys.explain_full(input_.process, shard_.protocol);
            if (!full) return std::nullopt;
            return answer::Full{turn_.workspace.refusal = std::move(*full)};
        }
        if (process_ == nullptr) return std::nullopt;
        Producers& producers = process_->producers;
        if (producers.size() >= limits::producers_per_process && producers.numbering(input_.producer).seq == 0)
            return answer::Full{"the process knows too many producers: delete some with DELETE /v1/producers/NAME"};
        if (!producers.is_full_of_replies(input_.producer)) return std::nullopt;
        if (notes_.follows) return answer::Busy{};
        producers.make_room(input_.producer);  // The gateway has had them all.
        return std::nullopt;
    }

    // An input in the mail runs whatever room is left, and its reply could push out one that the gateway lacks. Nothing
    // tells how large the replies to those ahead of it will be, so each counts as the largest.
    [[nodiscard]] bool may_be_full_of_replies_by_its_turn() const {
        if (input_.seq == 0) return false;
        std::uint64_t bytes = process_->ties->inputs_in_mail * limits::message_bytes;
        const Producers& producers = process_->producers;
        if (bytes < limits::kept_reply_bytes && producers.first_reply_from(input_.producer, 1)) {
            constexpr std::size_t most_to_walk = 1024;  // To wait at the gateway is always safe.
            if (producers.size() > most_to_walk) return true;
            producers.for_each(
                [&](ProducerId producer, std::size_t kept) { bytes += producer == input_.producer ? kept : 0; });
        }
        return bytes >= limits::kept_reply_bytes;
    }

    [[gnu::always_inline]] void use_up_number() {
        Producers& producers = process_->producers;
        const Numbering before = producers.numbering(input_.producer);
        if (is_unvouched() && before.seq > 1)
            shard_.displaced_inputs.add({input_.process, input_.producer, before.seq}, before.latest_digest,
                                        shard_.served());
        if (skips_) producers.skip_through(input_.producer, input_.seq - 1);
        if (notes_.skips && position_reached(*notes_.skips) != 0) [[unlikely]]
            note_furthest_number(shard_, input_.producer, notes_.skips->reach, input_.seq);
        producers.advance(input_.producer, digest_);
        if (shard_.protocol >= since::owned_producers) {
            producers.set_owner(input_.producer, owner_);
        } else if (notes_.limits) {
            producers.set_limits(input_.producer, limits_);
            if (!limits_.empty())
                producers.tenure(input_.producer)
                    .note_input(repeat_check().sender(), before.seq + 1, input_.seq, digest_,
                                repeat_check().is_blank());
        }
        producers.note_acknowledged(input_.producer, notes_.acknowledged);
        if (input_.seq != 1 && digest_ != 0) shard_.recent_inputs.add(input_, digest_);
        if (!notes_.producer.empty()) shard_.producer_names.add(input_.producer, notes_.producer);
    }

    void take_blank() {
        use_up_number();
        if (repeat_check().is_blank()) shard_.blanks.add(input_);
        answer(answer::Saved{});
    }

    [[nodiscard]] Event as_event() const { return {Cause::input, notes_.caller, input_.message, key_.low, input_.seq}; }

    void try_to_apply() {
        turn_.workspace.reply.clear();
        if (!deliver(turn_, *process_, as_event())) {
            tidy_unless_started();
            return turn_away(refusal(check_input(turn_, input_).value_or(unloadable)), /*was_tried=*/true);
        }
        process_->awaits_deploy() ? turn_away(answer::Busy{}, /*was_tried=*/true) : count_as_taken();
    }

    void apply_or_keep() {
        turn_.workspace.reply.clear();
        const bool must_wait = shard_.hold || waits_ || has_inputs_ahead() || must_input_wait(*process_, input_);
        deliver_taken_input(turn_, *process_, as_event(), must_wait);
        count_as_taken();
    }

    void count_as_taken() {
        const ByteView reply = turn_.workspace.reply.view();
        if (input_.seq == 0) {
            shard_.keys.add_for_input(input_.process, key_, digest_, reply, shard_.served(), shard_.protocol);
        } else {
            use_up_number();
        }
        if (input_.seq == 0 ? is_sealed(reply) : !reply.empty()) keep_reply(turn_, *process_, as_event(), reply);
        // An input that waits in the mail gets its reply later.
        if ((!reply.empty() || process_->is_behind()) && input_.seq != 0 && shard_.protocol < since::owned_producers)
            process_->producers.note_replied_to(input_.producer, notes_.caller);
        if (process_->ties && !process_->ties->waiters.empty()) forget_waiter(*process_->ties, waiter_id_of(input_));
        if (process_->ties && turn_.has_old_rules)
            protocol_10::count_input(shard_, *process_, input_.message, had_slow_inputs_);
        if (waits_) [[unlikely]] {
            process_->ties->count_queued_input(shard_.protocol >= since::saved_queued_inputs);
            answer_queued(/*is_repeat=*/false);
        } else {
            acknowledge(answer::Saved{reply});
        }
        shard_.processes.tidy(*process_);
    }

    Turn& turn_;
    ShardState& shard_;
    Transcriber& transcriber_;
    Subscriber client_;
    const request::Input& input_;
    const InputNotes& notes_;
    ByteView limits_ = notes_.limits.value_or(ByteView());
    OwnerId owner_;
    BatchLine line_;
    Process* process_;
    bool had_slow_inputs_ = process_ != nullptr && process_->has_slow_inputs();
    KeyId key_;  // For a numbered input, the low half is its producer.
    InputDigest digest_ = 0;
    bool needs_purge_ = false;
    bool waits_ = false;  // If it is taken, it is kept as mail for lack of time.
    bool skips_ = false;  // If the input is taken, the numbers before it are used up too.
};

}  // namespace

void take_input(Turn& turn, Subscriber client, const request::Input& input, ByteView notes) {
    InputNotes read;
    if (!notes.empty() && !read.read(notes)) return turn.answer(client, answer::Refused{"the request is malformed"});
    request::Input chosen = input;
    if (const auto& [module, message, problem] = read.alternative;
        module != ModuleHash{} && module == running_module(turn.shard)) {
        read.read_by = module;
        read.outdated = problem;
        if (!message.empty()) chosen.message = message;
    }
    Arrival(turn, client, chosen, read, read.owner()).take();
}

// False if they are malformed, or depend on which module is running.
bool InputsOfEntry::keep_notes(ByteView notes) {
    InputNotes read;
    if (!read.read(notes) || read.alternative.module != ModuleHash{}) return false;
    bytes_ = notes;
    notes_ = read;
    owner_ = read.owner();
    return true;
}

void InputsOfEntry::take(Turn& turn, const event::Request& request) {
    wire::Reader reader(request.payload.substr(1));
    const auto input = reader.get<request::Input>();
    const bool is_usual = reader.ok() && !turn.shard.hold && !turn.shard.is_settling;
    if (!is_usual || !(reader.rest() == bytes_ || keep_notes(reader.rest()))) [[unlikely]]
        return serve(turn, request);
    Arrival(turn, {request.origin, request.id}, input, notes_, owner_).take();
}

void take_held_input(Turn& turn, Subscriber client, const request::Input& input, ByteView notes) {
    InputNotes read;
    if (!notes.empty() && !read.read(notes)) return turn.answer(client, answer::Held{});
    if (!read.even_if_held || !can_be_told_while_held(turn.shard))
        return Arrival(turn, client, input, read, read.owner()).answer_held();
    turn.shard.is_settling = true;
    take_input(turn, client, input, notes);
}

}  // namespace tandem::runtime
