// A plugin for clang-tidy. Its checks would search all of Boost, GoogleTest and the standard library in every file, and
// then drop what they found there. This keeps them to Tandem's own declarations. journal/the-gate.md has the gain.
#include <clang-tidy/ClangTidyCheck.h>
#include <clang-tidy/ClangTidyModule.h>
#include <clang-tidy/ClangTidyModuleRegistry.h>

namespace {

using clang::ast_matchers::MatchFinder;

// The whole file is matched before anything in it is visited, so this check can still choose what will be.
class OwnCodeOnly : public clang::tidy::ClangTidyCheck {
public:
    using ClangTidyCheck::ClangTidyCheck;

    void registerMatchers(MatchFinder* finder) override {
        finder->addMatcher(clang::ast_matchers::translationUnitDecl(), this);
    }

    void check(const MatchFinder::MatchResult& result) override {
        context_ = result.Context;
        std::vector<clang::Decl*> own;
        for (clang::Decl* const declaration : context_->getTranslationUnitDecl()->decls()) {
            if (!result.SourceManager->isInSystemHeader(declaration->getLocation())) own.push_back(declaration);
        }
        context_->setTraversalScope(own);
    }

    // The path analyzer runs next, and does follow calls into libraries.
    void onEndOfTranslationUnit() override { context_->setTraversalScope({context_->getTranslationUnitDecl()}); }

private:
    clang::ASTContext* context_ = nullptr;
};

class Module : public clang::tidy::ClangTidyModule {
public:
    void addCheckFactories(clang::tidy::ClangTidyCheckFactories& factories) override {
        factories.registerCheck<OwnCodeOnly>("tandem-own-code-only");
    }
};

const clang::tidy::ClangTidyModuleRegistry::Add<Module> registration("tandem", "Keeps checks out of libraries.");

}  // namespace
