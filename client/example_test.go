package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"

	"github.com/loxbridge/ringcache/client"
)

func Example() {
	ctx := context.Background()
	cache, err := client.Dial(ctx, client.ConfigFromEnvironment())
	if err != nil {
		log.Fatal(err)
	}
	defer cache.Close()

	if _, err := cache.Put(ctx, "sample/notes/hello.txt", []byte("hello"), client.PutOptions{}); err != nil {
		log.Fatal(err)
	}
	for entry, err := range cache.List(ctx, "sample/notes/", client.ListOptions{Delimiter: "/"}) {
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(entry.Key, entry.Size)
	}
}

// The examples below use a client from Dial.
var cache *client.Client

// Reading the footer returns a version, and the columns are then read from that version.
func ExampleClient_ReadInto() {
	ctx, path := context.Background(), client.NewPath("sample", "tables/part-0.parquet")
	footer := make([]byte, 64<<10)
	count, version, err := cache.ReadInto(ctx, path, footer, -int64(len(footer)))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(count, "bytes of footer")

	file := cache.OpenVersion(ctx, path, version)
	defer file.Close()
	if _, err := file.ReadAt(make([]byte, 4096), 4); errors.Is(err, client.ErrVersionChanged) {
		fmt.Println("the file was replaced: read its footer again")
	}
}

func ExampleClient_Create() {
	writer := cache.Create(context.Background(), "sample/checkpoints/step-100", client.PutOptions{})
	defer writer.Abort()
	if _, err := io.Copy(writer, os.Stdin); err != nil {
		log.Print(err)
		return
	}
	if err := writer.Commit(); err != nil {
		log.Print(err)
	}
}

func ExampleClient_FS() {
	names, err := fs.Glob(cache.FS(context.Background(), "sample/tables"), "*/part-*.parquet")
	fmt.Println(names, err)
}
