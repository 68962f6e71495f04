package layering

import (
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/loxbridge/ringcache/internal/testkit/must"
)

// A client's lookup records an absence, which then answers later lookups from the cache (R13 of package coherence). So a server may
// make one only if its client receives the result. Any other code uses Peek or GuessVersion.

// lookupPattern matches the methods that make a client's lookup. object.Reader is a store in a worker, and the cache in an S3 endpoint.
var lookupPattern = regexp.MustCompile(`^(` +
	`(coherence\.Engine|nodehost\.Runtime|datapath\.Owner)\.(Try)?Lookup(Strictly)?|` +
	`(datapath\.Service|readguard\.Owner|native\.(ReadService|CachedService|Remote))\.(Try)?(Stat|Read|Lookup)|` +
	`router\.Router\.(Head|Get|Stat\w*|Read(All|Into|Batch|FirstBlock)|RelayLookup)|` +
	`s3server object\.Reader\.(Head|Get))$`)

// lookupCallers has the functions of the servers that may call those methods.
var lookupCallers = []string{
	// The layers of a stat or a read.
	"s3server.headWithConditions", "s3server.sendGet",
	"native.CallOn", "native.tryOn", "native.serveStatHits", "native.lookupExisting",
	"readguard.Stat", "readguard.Read", "readguard.TryStat", "readguard.TryRead",
	"datapath.TryStat", "datapath.TryRead", "datapath.attemptRead", "datapath.confirmVersion",
	"nodehost.Lookup", "nodehost.TryLookup", "nodehost.RefuseMiss",
	// A preload reports each named path that is absent.
	"datapath.LoadRun", "datapath.CheckRun",
}

type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
	DepOnly                 bool
}

func listServerPackages(t *testing.T) (packages []listedPackage) {
	command := exec.CommandContext(t.Context(), "go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles,DepOnly",
		module+"internal/worker/...", module+"internal/s3/...", module+"internal/native", module+"internal/protocol/...")
	command.Stderr = os.Stderr
	for decoder := json.NewDecoder(strings.NewReader(string(must.Get(command.Output())))); decoder.More(); {
		var listed listedPackage
		must.Get(0, decoder.Decode(&listed))
		packages = append(packages, listed)
	}
	return packages
}

// isLookup reports whether used, an identifier in the package packageName, is a method of lookupPattern.
func isLookup(packageName string, used types.Object) bool {
	method, ok := used.(*types.Func)
	if !ok || method.Signature().Recv() == nil {
		return false
	}
	name := strings.TrimPrefix(types.TypeString(method.Signature().Recv().Type(), (*types.Package).Name), "*") + "." + method.Name()
	return lookupPattern.MatchString(name) || lookupPattern.MatchString(packageName+" "+name)
}

func TestServersLookUpOnlyForTheirClients(t *testing.T) {
	packages, files, callers := listServerPackages(t), token.NewFileSet(), map[string]token.Pos{}
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(packages[slices.IndexFunc(packages, func(listed listedPackage) bool { return listed.ImportPath == path })].Export)
	})}
	for _, listed := range packages {
		if listed.DepOnly {
			continue
		}
		var sources []*ast.File
		for _, name := range listed.GoFiles {
			sources = append(sources, must.Get(parser.ParseFile(files, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)))
		}
		info := &types.Info{Uses: map[*ast.Ident]types.Object{}}
		checked := must.Get(config.Check(listed.ImportPath, files, sources, info))
		for _, source := range sources {
			for _, declaration := range source.Decls {
				caller := checked.Name() + "."
				if function, ok := declaration.(*ast.FuncDecl); ok {
					caller += function.Name.Name
				}
				for node := range ast.Preorder(declaration) {
					if identifier, ok := node.(*ast.Ident); ok && isLookup(checked.Name(), info.Uses[identifier]) {
						callers[caller] = identifier.Pos()
					}
				}
			}
		}
	}
	for _, caller := range slices.Sorted(maps.Keys(callers)) {
		if !slices.Contains(lookupCallers, caller) {
			t.Errorf("%s: %s makes a client's lookup: use Peek or GuessVersion, or add it to lookupCallers if a client receives the result",
				files.Position(callers[caller]), caller)
		}
	}
	for _, caller := range lookupCallers {
		if _, ok := callers[caller]; !ok {
			t.Errorf("%s is in lookupCallers, but makes no lookup", caller)
		}
	}
}
