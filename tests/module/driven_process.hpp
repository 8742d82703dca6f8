// One process of a module, driven by hand through the C interface, with a record of what it asks for.
#pragma once

#include <gmock/gmock.h>

#include <tandem/encoding.hpp>

#include "module/module.hpp"

namespace tandem {

class DrivenProcess {
public:
    DrivenProcess(std::shared_ptr<const Module> module, std::string_view type)
        : module_(std::move(module)), type_(*module_->schema().find_process(type)), place_(code().size) {
        BufferOutput error(errors);
        EXPECT_EQ(code().construct(place_.data(), &error), abi::Status::ok);
    }
    DrivenProcess(const DrivenProcess&) = delete;
    DrivenProcess& operator=(const DrivenProcess&) = delete;
    ~DrivenProcess() { code().destroy(place_.data()); }

    abi::Status handle(ByteView message) {
        abi::Context context{&calls, this, to_abi("type/a/b"), to_abi("other/1"), 7};
        BufferOutput error(errors);
        return code().handle(place_.data(), &context, to_abi(message), &error);
    }

    std::string save() {
        Buffer state;
        {
            BufferOutput output(state);
            code().save(place_.data(), &output);
        }
        return std::string(state.view());
    }

    schema::Problem take_over(DrivenProcess& earlier) {
        return module_->load_earlier_state(type_, place_.data(), earlier.module_->schema(), earlier.type_,
                                           earlier.save());
    }

    std::vector<std::string> requests;
    std::vector<std::string> records;
    Buffer errors;

private:
    [[nodiscard]] const abi::ProcessType& code() const { return module_->code(type_); }

    static abi::Refusal note(abi::Context* context, std::string request) {
        static_cast<DrivenProcess*>(context->node)->requests.push_back(std::move(request));
        return nullptr;
    }

    static abi::Refusal keep_record(abi::Context* context, abi::Bytes record) {
        static_cast<DrivenProcess*>(context->node)->records.emplace_back(from_abi(record));
        return nullptr;
    }

    static constexpr abi::Calls calls{
        .send =
            [](abi::Context* context, abi::Bytes to, abi::Bytes) {
                return to.size == 0 ? "the name is empty" : note(context, "send " + std::string(from_abi(to)));
            },
        .emit = &keep_record,
        .reply = [](abi::Context* context, abi::Bytes) { return note(context, "reply"); },
        .after =
            [](abi::Context* context, std::int64_t delay, abi::Bytes, std::uint64_t* timer) {
                *timer = 5;
                return note(context, "after " + std::to_string(delay));
            },
        .cancel = [](abi::Context* context, std::uint64_t timer) { note(context, "cancel " + std::to_string(timer)); },
        .random = [](abi::Context*) -> std::uint64_t { return 4; },
        .exit = [](abi::Context* context) { note(context, "exit"); },
        .watch = [](abi::Context* context,
                    abi::Bytes name) { return note(context, "watch " + std::string(from_abi(name))); },
    };

    std::shared_ptr<const Module> module_;
    const schema::Process& type_;
    std::vector<char> place_;
};

}  // namespace tandem
