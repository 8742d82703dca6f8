#include "runtime/state/folds.hpp"

#include "base/rare.hpp"

namespace tandem::runtime {

std::optional<Folds::Fold> Folds::fold(Process& process, PatternNumber likely) {
    const Instance& instance = process.instance;
    const TimerSet& timers = process.timers;
    const Producers& producers = process.producers;
    const Rate::Counts rate = process.rate.counts_;
    if (instance.object() == nullptr || Instance::room_ahead_in(*instance.type_) == 0 || instance.has_allocated_much_ ||
        process.ties || process.output || producers.others_ || process.pressed || process.cannot_rest)
        return std::nullopt;

    const auto annex = std::bit_cast<std::uint64_t>(timers.annex_.get());
    std::array<std::uint64_t, 2> dues{};
    std::array<std::uint64_t, 2> ages{};
    for (std::size_t slot = 0; slot < ages.size(); ++slot) {
        const TimerKey key = timers.keys_[slot];
        if (key.id == 0) continue;
        if (key.id > timers.last_id_) return std::nullopt;
        dues[slot] = static_cast<std::uint64_t>(key.due.time_since_epoch().count());
        ages[slot] = timers.last_id_ - key.id + 1;
    }
    const std::uint64_t excess = std::rotr(annex, alignment_bits) >> address_bits | (dues[0] | dues[1]) >> time_bits |
                                 (ages[0] | ages[1]) >> age_bits |
                                 (producers.first_numbering_.seq | process.events) >> count_bits |
                                 (rate.latest | rate.before) >> rate_bits | process.audited_size >> audited_bits |
                                 std::uint64_t{instance.size_} >> 32U;
    if (excess != 0) return std::nullopt;

    const Pattern pattern{instance.type_, producers.first_,    producers.first_owner_,
                          process.tally,  process.audit_shift, producers.first_has_limits_};
    const bool is_as_guessed = likely < slots_.size() && slots_[likely].folds != 0 && slots_[likely].pattern == pattern;
    const Fold fold{instance.data_, is_as_guessed ? likely : number_of(pattern)};
    const Fields fields{.annex = annex >> alignment_bits,
                        .first_age = ages[0],
                        .first_due = dues[0],
                        .audited_size = process.audited_size,
                        .has_run = instance.has_run_,
                        .second_due = dues[1],
                        .latest_rate = rate.latest,
                        .rate_before = rate.before,
                        .last_id = timers.last_id_,
                        .second_age = ages[1],
                        .seq = producers.first_numbering_.seq,
                        .events = process.events,
                        .first_digest = producers.first_numbering_.first_digest,
                        .latest_digest = producers.first_numbering_.latest_digest,
                        .rate_second = rate.second,
                        .saved_size = static_cast<std::uint32_t>(instance.size_)};
    ++slots_[fold.pattern].folds;
    std::memcpy(&fold.fields(), &fields, sizeof fields);  // In whole words, which need not be read first.
    disown(process);
    return fold;
}

void Folds::copy(Fold fold, Process& process) const {
    const Fields fields = fold.fields();
    const Pattern& pattern = slots_[fold.pattern].pattern;
    process.instance.data_ = fold.object;
    process.instance.type_ = pattern.type;
    process.instance.size_ = fields.saved_size;
    process.instance.has_run_ = fields.has_run;

    const auto key = [&](std::uint64_t due, std::uint64_t age) {
        return TimerKey{WallTime(Duration(static_cast<std::int64_t>(due))), age == 0 ? 0 : fields.last_id - age + 1};
    };
    process.timers.keys_ = {key(fields.first_due, fields.first_age), key(fields.second_due, fields.second_age)};
    process.timers.last_id_ = fields.last_id;
    process.timers.annex_.reset(fields.annex_address(),
                                /*add_ref=*/false);

    process.producers.first_ = pattern.producer;
    process.producers.first_numbering_ = {fields.seq, fields.first_digest, fields.latest_digest};
    process.producers.first_owner_ = pattern.owner;
    process.producers.first_has_limits_ = pattern.has_limits;

    process.events = fields.events;
    process.rate.counts_ = {fields.rate_second, static_cast<std::uint32_t>(fields.latest_rate),
                            static_cast<std::uint32_t>(fields.rate_before)};
    process.audited_size = static_cast<std::uint32_t>(fields.audited_size);
    process.tally = pattern.tally;
    process.audit_shift = pattern.audit_shift;
}

void Folds::disown(Process& process) {
    process.instance.type_ = nullptr;
    process.timers.annex_.detach();
}

void Folds::unfold(Fold fold, Process& process) {
    copy(fold, process);
    if (--slots_[fold.pattern].folds != 0) return;
    index_.erase(fold.pattern);
    free_slots_.push_back(fold.pattern);
}

// The state may have been saved meanwhile.
Folds::Loan::~Loan() {
    fold_.fields().saved_size =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(process_.instance.size_, UINT32_MAX));
    fold_.fields().has_run = process_.instance.has_run_;
    disown(process_);
}

Folds::PatternNumber Folds::number_of(const Pattern& pattern) {
    if (const auto found = index_.find(pattern); found != index_.end()) return *found;
    TANDEM_RARE("a fold has a new pattern");
    if (free_slots_.empty()) {
        free_slots_.push_back(static_cast<PatternNumber>(slots_.size()));
        slots_.emplace_back();
    }
    const PatternNumber number = free_slots_.back();
    free_slots_.pop_back();
    slots_[number] = {pattern};
    index_.insert(number);
    return number;
}

}  // namespace tandem::runtime
