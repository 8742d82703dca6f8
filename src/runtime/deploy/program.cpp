#include "runtime/deploy/program.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "module/schema/comparison.hpp"
#include "module/slow_vetting.hpp"
#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

static_assert(limits::output_records == schema::Schema::usual_kept_records);

Retention retention_of(const schema::Schema& schema, const schema::Process& process) {
    constexpr std::uint64_t century_seconds = 100ULL * 365 * 24 * 3600;  // Keeps the arithmetic on times in range.
    const Duration age = std::chrono::seconds(std::min(process.keep_output_seconds, century_seconds));
    return {std::max(age, limits::output_age), schema.kept_records(process)};
}

bool always_converts(const ProcessType& earlier, const ProcessType& later) {
    const schema::Schema& from = earlier.program->schema();
    const schema::Schema& to = later.program->schema();
    const schema::TypeId state = earlier.description->state;
    const auto is_harmless = [](const schema::Difference& one) {
        return one.effect == schema::Difference::Effect::none;
    };
    return !later.may_fail_to_load && !schema::find_upgrade_hook(from, state, to, *later.description) &&
           !schema::check_rollback(from, *earlier.description, to, *later.description, {}) &&
           std::ranges::all_of(schema::differences(from, state, to, later.description->state, {}), is_harmless);
}

SearchStarts starts_in(const auto& items, const auto& key_of) {
    SearchStarts starts{};
    for (std::size_t place = items.size(); place-- > 0;)
        starts[key_of(items[place]) % starts.size()] =
            static_cast<std::uint8_t>(std::min<std::size_t>(place, UINT8_MAX));
    return starts;
}

Chore destroying_globals(ModuleHash module) {
    return {Chore::Kind::destroying, module, "(none, but the globals of an earlier module)"};
}

}  // namespace

Program::Program(ModuleHash hash, const ModuleSource& source, Chores& chores)
    : hash_(hash), source_(source), chores_(chores) {
    types_.reserve(schema().processes().size());
    for (const schema::Process& process : schema().processes()) {
        ProcessType& type = types_.emplace_back();
        type.name = process.name;
        for (const schema::Message& message : process.accepts) {
            type.accepts.push_back({message.fingerprint, schema().is_only_for_asks(process, message),
                                    module_->may_arrive_changed(message.type), message.name});
        }
        type.accepts_before = starts_in(type.accepts, [](const auto& accepted) { return accepted.fingerprint; });
        type.retention = retention_of(schema(), process);
        type.program = this;
        type.description = &process;
        type.rules = &schema().rules(process);
        type.module = hash;
        type.chores = &chores;
        type.may_fail_to_load = schema().may_fail_to_load(process);
        // Each snapshot loads such a state on trial, unless it rests.
        type.is_compact = !type.may_fail_to_load && schema::has_few_blocks(schema(), process.state);
        type.is_vetted_slowly = std::ranges::any_of(schema().remarks(), [&](const description::Part& remark) {
            return remark.type == process.state && remark.name == description::remark::always_vetted &&
                   remark.initial == slow_vetting;
        });
    }
    types_before_ = starts_in(types_, [](const ProcessType& type) { return static_cast<std::uint8_t>(type.name[0]); });
    for (const schema::Table& table : schema().tables()) {
        tables_.push_back(
            {.name = table.name,
             .accepts = {ProcessType::Accepted{.fingerprint = table.value.fingerprint, .name = table.value.name}},
             .program = this,
             .module = hash,
             .chores = &chores});
    }
    take_code(module_);
}

void Program::take_code(std::shared_ptr<const Module> module) const {
    if (module->shared_schema() != schema_) throw std::runtime_error("a module describes itself differently each time");
    for (const ProcessType& type : types_) type.code = module->code(*type.description);
    for (std::size_t place = 0; place < tables_.size(); ++place) tables_[place].code = module->table_code(place);
    module_ = std::move(module);
}

bool Program::has_idle_code() const {
    const auto has_objects = [](const ProcessType& type) { return type.objects != 0; };
    return module_ && !keeps_code_ && std::ranges::none_of(types_, has_objects) &&
           std::ranges::none_of(tables_, has_objects) && !chores_.distrusts(destroying_globals(hash_));
}

void Program::unload_code() const {
    for (const auto* const list : {&types_, &tables_}) {
        for (const ProcessType& type : *list) type.code = {.size = type.code.size, .alignment = type.code.alignment};
    }
    fits_.clear();
    const RunningChore chore(chores_.activity, destroying_globals(hash_), 0);
    module_.reset();
}

std::uint64_t Program::weigh_state(std::string_view process, std::uint64_t bytes) const {
    const ProcessType* const type = type_of(process);
    return type != nullptr && type->is_vetted_slowly ? weight_of_slow_vetting * bytes : bytes;
}

const ProcessType* Program::table_named(std::string_view name) const {
    const auto found = std::ranges::find(tables_, name, &ProcessType::name);
    return found == tables_.end() ? nullptr : &*found;
}

const ProcessType* Program::table_of_type(std::uint32_t fingerprint) const {
    const auto found = std::ranges::find(tables_, fingerprint,
                                         [](const ProcessType& table) { return table.accepts.front().fingerprint; });
    return found == tables_.end() ? nullptr : &*found;
}

Program::Fit Program::fit_of(const ProcessType& earlier) const {
    const auto [known, is_new] = fits_.try_emplace(&earlier, Fit::unsure);
    if (!is_new) return known->second;
    if (const ProcessType* const later = type_of(earlier.name + '/');
        later != nullptr && always_converts(earlier, *later)) {
        const schema::Schema& from = earlier.program->schema();
        const schema::TypeId state = earlier.description->state;
        const schema::TypeId later_state = later->description->state;
        const bool is_sure = schema::unwritten_differences(from, state, schema(), later_state, {}).empty();
        known->second = is_sure ? Fit::converts : Fit::unsure;
        if (schema::identical(from, state, schema(), later_state)) known->second = Fit::same;
    }
    return known->second;
}

const Program& Programs::described(ModuleHash hash) {
    const auto [known, is_new] = known_.try_emplace(hash, hash, source_, chores_);
    may_have_idle_code_ |= is_new;
    return known->second;
}

const Program& Programs::get(ModuleHash hash) {
    const Program& program = described(hash);
    program.load_code();
    auto* const place = std::find(latest_.begin(), latest_.end() - 1, &program);
    *place = &program;
    std::rotate(latest_.begin(), place, place + 1);
    return program;
}

void Programs::unload_idle_code(const std::function<bool(const Program&)>& is_in_use) {
    may_have_idle_code_ = false;
    for (const auto& [hash, program] : known_) {
        if (!program.has_idle_code() || std::ranges::count(latest_, &program) != 0 || is_in_use(program)) continue;
        program.unload_code();
    }
}

bool is_process_name(std::string_view name) {
    const std::size_t slash = name.find('/');
    return slash != std::string_view::npos && name.size() - slash - 1 <= limits::key_bytes && schema::is_utf8(name);
}

std::string explain_bad_name(const Program* program, std::string_view name) {
    if (!is_process_name(name)) {
        return fmt::format("a process is named type/key, with a key of at most {} bytes of UTF-8", limits::key_bytes);
    }
    if (program == nullptr) return "the cluster has no module yet: run `tandem deploy FILE`";
    return schema::explain_unknown_process(program->schema(), name.substr(0, name.find('/')));
}

}  // namespace tandem::runtime
