//go:build !linux

package main

import "os"

func enlargePipe(*os.File) {}
