#include "runtime/state/instance.hpp"

#include <new>

#include "runtime/limits.hpp"

namespace tandem::runtime {
namespace {

// Runs `call(error)`, a module's function, and turns its status into a problem.
template <class Call>
schema::Problem attempt(Call&& call) {
    Buffer error;
    const abi::Status status = [&] {
        BufferOutput output(error);
        return call(&output);
    }();
    if (status == abi::Status::ok) return std::nullopt;
    return status == abi::Status::threw ? std::string(error.view()) : "the saved state is malformed";
}

}  // namespace

Instance& Instance::operator=(Instance&& other) noexcept {
    reset();
    data_ = std::exchange(other.data_, nullptr);
    type_ = std::exchange(other.type_, nullptr);
    size_ = other.size_;
    has_run_ = other.has_run_;
    has_allocated_much_ = other.has_allocated_much_;
    form_ = other.form_;
    return *this;
}

void* Instance::allocate(const ProcessType& type) {
    const std::size_t room = room_ahead_in(type);
    return static_cast<char*>(::operator new (room + type.code.size, std::align_val_t{type.code.alignment})) + room;
}

void Instance::deallocate(void* object, const ProcessType& type) {
    ::operator delete (static_cast<char*>(object) - room_ahead_in(type), std::align_val_t{type.code.alignment});
}

schema::Problem Instance::start(const ProcessType& type) {
    type.program->load_code();
    void* const object = allocate(type);
    schema::Problem problem = attempt([&](abi::Output* error) { return type.code.construct(object, error); });
    if (problem) {
        deallocate(object, type);
    } else {
        ++type.objects;
        data_ = object;
        type_ = &type;
        size_ = 0;
        form_ = Form::object;
        has_allocated_much_ = false;
        note_allocations(type.chores->activity);
    }
    return problem;
}

schema::Problem Instance::migrate(const ProcessType& type, ByteView state, const ProcessType& earlier,
                                  const schema::Conversion& rules) {
    schema::Problem problem = start(type);
    if (!problem) {
        size_ = state.size();
        note_run();
        problem = type.program->module().load_earlier_state(*type.description, data_, earlier.program->schema(),
                                                            *earlier.description, state, rules);
        note_allocations(type.chores->activity);
    }
    if (problem) reset();
    return problem;
}

schema::Problem Instance::load(const Saved& saved) {
    const ProcessType& type = *saved.type;
    type.program->load_code();  // Outside the chore, whose time is limited.
    schema::Problem problem;
    {
        const RunningChore chore(type.chores->activity, type.loading(), saved.state.size());
        problem = start(type);
        if (problem) return problem;
        size_ = saved.state.size();
        problem = attempt([&](abi::Output* error) { return type.code.load(data_, to_abi(saved.state), error); });
        note_allocations(type.chores->activity);
    }
    if (problem) reset();
    return problem;
}

void Instance::restore(const Saved& saved) {
    if (saved.type->chores->distrusts(saved.type->loading()) || load(saved).has_value()) keep(saved);
}

bool Instance::can_be_replaced_by(ByteView state) const {
    if (form_ != Form::object || !type_->may_fail_to_load) return true;
    return !type_->chores->distrusts(type_->loading()) && !try_loading({type_, state});
}

void Instance::keep(const Saved& saved) {
    char* const copy = new char[saved.state.size()];
    saved.state.copy(copy, saved.state.size());
    stand_for({saved.type, {copy, saved.state.size()}});
    form_ = Form::kept_bytes;
}

schema::Problem Instance::load_kept() {
    const Instance kept = std::move(*this);
    return load({kept.type_, kept.bytes()});
}

void Instance::stand_for(const Saved& saved) {
    data_ = const_cast<char*>(saved.state.data());
    type_ = saved.type;
    size_ = saved.state.size();
    form_ = Form::borrowed_bytes;
}

void Instance::keep_borrowed_bytes() {
    if (type_ != nullptr) keep({type_, bytes()});
}

void Instance::load_borrowed_bytes() {
    if (type_ != nullptr) restore({std::exchange(type_, nullptr), bytes()});
}

void Instance::save(std::string_view process, Buffer& out) const {
    if (form_ != Form::object) return out.append(bytes());
    const std::size_t start = out.size();
    {
        // Only saving tells how large the state has grown.
        const RunningChore chore(type_->chores->activity, type_->saving(process), limits::state_bytes);
        BufferOutput output(out);
        type_->code.save(data_, &output);
    }
    size_ = out.size() - start;
    has_run_ = false;
}

void Instance::abandon() {
    --type_->objects;
    deallocate(std::exchange(data_, nullptr), *std::exchange(type_, nullptr));
}

void Instance::reset() {
    if (type_ == nullptr) return;
    if (form_ == Form::kept_bytes) delete[] static_cast<char*>(data_);
    if (form_ == Form::object) {
        // A step must fare alike on every copy, whatever each distrusts.
        if (Chores& chores = *type_->chores; chores.activity.in_step() || !chores.distrusts(type_->destroying())) {
            const RunningChore chore(chores.activity, type_->destroying(), size_);
            type_->code.destroy(data_);
        }
        deallocate(data_, *type_);
        --type_->objects;
    }
    data_ = nullptr;
    type_ = nullptr;
}

}  // namespace tandem::runtime
